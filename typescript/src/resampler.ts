/** Below 32 kHz, Mediabunny would choose HE-AAC. */
export const outputSampleRate = 48_000;

/** Converts blocks of interleaved samples to one format by linear interpolation. It delays them by one sample. */
export class Resampler {
  /** The last input sample of each output channel. */
  private readonly previous: Float32Array;
  /** The input position of the next output sample, in units of 1 / outputSampleRate. 0 is previous. */
  private position = 0;

  constructor(readonly channelCount: number) {
    this.previous = new Float32Array(channelCount);
  }

  convertBlock(input: Float32Array, sampleRate: number, inputChannelCount: number): Float32Array {
    const { channelCount, previous } = this;
    const inputCount = input.length / inputChannelCount;
    const mixed = new Float32Array((inputCount + 1) * channelCount);
    mixed.set(previous);
    // A missing channel repeats an earlier one, and a surplus one is averaged into an earlier one.
    for (let channel = 0; channel < channelCount; channel++) {
      const sourceCount = Math.max(1, Math.ceil((inputChannelCount - channel) / channelCount));
      for (let source = channel % inputChannelCount, step = 0; step < sourceCount; source += channelCount, step++) {
        for (let index = 0; index < inputCount; index++) mixed[(index + 1) * channelCount + channel]! += input[index * inputChannelCount + source]! / sourceCount;
      }
    }
    const endPosition = inputCount * outputSampleRate;
    const output = new Float32Array(Math.max(0, Math.ceil((endPosition - this.position) / sampleRate)) * channelCount);
    for (let index = 0; index < output.length; this.position += sampleRate) {
      const start = Math.floor(this.position / outputSampleRate) * channelCount;
      const weight = (this.position % outputSampleRate) / outputSampleRate;
      for (let source = start; source < start + channelCount; source++) output[index++] = mixed[source]! * (1 - weight) + mixed[source + channelCount]! * weight;
    }
    this.position -= endPosition;
    previous.set(mixed.subarray(-channelCount));
    return output;
  }
}
