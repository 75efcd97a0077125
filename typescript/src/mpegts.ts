// Writes one program of MPEG-TS, with the PIDs and the clock of internal/media/flv.

export type VideoCodec = "h264" | "h265";

const packetBytes = 188;
const bodyBytes = 184;
const [patPid, pmtPid, videoPid, audioPid] = [0, 0x1000, 0x100, 0x101];
const aacStreamType = 0x0f;
/** The lead of decode times over the program clock, 700 ms. It covers the skew between tracks. */
const decodeDelayTicks = 63_000;
const tickModulus = 2 ** 33;

const videoFormats = {
  h264: { streamType: 0x1b, delimiter: [0, 0, 0, 1, 0x09, 0xf0], isDelimiter: (header: number) => (header & 0x1f) === 9 },
  h265: { streamType: 0x24, delimiter: [0, 0, 0, 1, 0x46, 0x01, 0x50], isDelimiter: (header: number) => header >> 1 === 35 },
};

/** Returns the first byte of the first NAL unit, or undefined if data is not in Annex B. */
export function findFirstUnitHeader(data: Uint8Array): number | undefined {
  const index = data.findIndex((byte) => byte !== 0);
  return index >= 2 && data[index] === 1 ? data[index + 1] : undefined;
}

export class Muxer {
  /** The number of packets with a payload of each PID. */
  packetCounts = new Map<number, number>();
  private readonly clockPid: number;

  constructor(
    private readonly videoCodec: VideoCodec | undefined,
    private readonly hasAudio: boolean,
  ) {
    this.clockPid = videoCodec ? videoPid : audioPid;
  }

  /** data is one access unit in Annex B. The tables precede a keyframe. */
  encodeVideo(data: Uint8Array, presentationMicroseconds: number, decodeMicroseconds: number, isKeyframe: boolean): Uint8Array {
    const format = videoFormats[this.videoCodec!];
    const times = [...encodeTimestamp(3, presentationMicroseconds), ...encodeTimestamp(1, decodeMicroseconds)];
    const delimiter = format.isDelimiter(findFirstUnitHeader(data)!) ? [] : format.delimiter;
    return this.encodeUnit(videoPid, [0, 0, 1, 0xe0, 0, 0, 0x80, 0xc0, times.length, ...times, ...delimiter], data, decodeMicroseconds, isKeyframe);
  }

  /** data is AAC with an ADTS header. The tables precede a frame with isRandomAccess. */
  encodeAudio(data: Uint8Array, microseconds: number, isRandomAccess: boolean): Uint8Array {
    const header = [0x80, 0x80, 5, ...encodeTimestamp(2, microseconds)];
    return this.encodeUnit(audioPid, [0, 0, 1, 0xc0, ...encodeUint16(header.length + data.length), ...header], data, microseconds, isRandomAccess);
  }

  private encodeUnit(pid: number, header: number[], data: Uint8Array, decodeMicroseconds: number, isRandomAccess: boolean): Uint8Array {
    const hasClock = pid === this.clockPid;
    const flags = (isRandomAccess ? 0x40 : 0) | (hasClock ? 0x10 : 0);
    const tables = isRandomAccess ? this.encodeTables() : [];
    return concatenate([...tables, this.packetize(pid, concatenate([header, data]), [flags, ...(hasClock ? encodeClockReference(decodeMicroseconds) : [])])]);
  }

  private encodeTables(): Uint8Array[] {
    const encodeEntry = (streamType: number, pid: number) => [streamType, ...encodeUint16(0xe000 | pid), 0xf0, 0];
    const videoEntry = this.videoCodec ? encodeEntry(videoFormats[this.videoCodec].streamType, videoPid) : [];
    const audioEntry = this.hasAudio ? encodeEntry(aacStreamType, audioPid) : [];
    return [
      this.packetize(patPid, encodeSection(0, [0, 1, ...encodeUint16(0xe000 | pmtPid)]), [0]),
      this.packetize(pmtPid, encodeSection(2, [...encodeUint16(0xe000 | this.clockPid), 0xf0, 0, ...videoEntry, ...audioEntry]), [0]),
    ];
  }

  /** firstField is the adaptation field of the first packet, without its length. */
  private packetize(pid: number, payload: Uint8Array, firstField: number[]): Uint8Array {
    let packetCount = this.packetCounts.get(pid) ?? 0;
    // The stream may have earlier packets, so the first of each PID has discontinuity_indicator.
    if (packetCount === 0) firstField[0]! |= 0x80;
    const firstFieldBytes = firstField[0] === 0 ? 0 : 1 + firstField.length;
    const packets = new Uint8Array(Math.ceil((firstFieldBytes + payload.length) / bodyBytes) * packetBytes).fill(0xff);
    for (let start = 0, payloadIndex = 0; start < packets.length; start += packetBytes, packetCount++) {
      const isFirst = start === 0;
      const part = payload.subarray(payloadIndex, payloadIndex + bodyBytes - (isFirst ? firstFieldBytes : 0));
      const fieldBytes = bodyBytes - part.length;
      packets.set([0x47, ...encodeUint16((isFirst ? 0x4000 : 0) | pid), (fieldBytes > 0 ? 0x30 : 0x10) | (packetCount & 0x0f)], start);
      if (fieldBytes > 0) packets.set([fieldBytes - 1, ...(isFirst ? firstField : [0])].slice(0, fieldBytes), start + 4);
      packets.set(part, start + packetBytes - part.length);
      payloadIndex += part.length;
    }
    this.packetCounts.set(pid, packetCount);
    return packets;
  }
}

function concatenate(parts: ArrayLike<number>[]): Uint8Array {
  const result = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let index = 0;
  for (const part of parts) {
    result.set(part, index);
    index += part.length;
  }
  return result;
}

function encodeUint16(value: number): number[] {
  return [(value >> 8) & 0xff, value & 0xff];
}

/** Returns the pointer field and a section of version 0, whose table ID extension is 1. */
function encodeSection(tableId: number, body: number[]): Uint8Array {
  const section = [tableId, ...encodeUint16(0xb000 | (5 + body.length + 4)), 0, 1, 0xc1, 0, 0, ...body];
  let crc = -1;
  for (const byte of section) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
  }
  return Uint8Array.of(0, ...section, ...encodeUint16(crc >> 16), ...encodeUint16(crc));
}

/** Ticks have 33 bits, so they do not fit the operands of a shift. */
function convertToTicks(microseconds: number, delayTicks: number): number {
  return (((Math.round(microseconds * 0.09) + delayTicks) % tickModulus) + tickModulus) % tickModulus;
}

function encodeTimestamp(prefix: number, microseconds: number): number[] {
  const ticks = convertToTicks(microseconds, decodeDelayTicks);
  const encodeField = (value: number) => encodeUint16(((value % 0x8000) << 1) | 1);
  return [(prefix << 4) | (Math.floor(ticks / 2 ** 30) << 1) | 1, ...encodeField(Math.floor(ticks / 0x8000)), ...encodeField(ticks)];
}

function encodeClockReference(microseconds: number): number[] {
  const ticks = convertToTicks(microseconds, 0);
  const half = Math.floor(ticks / 2);
  return [...encodeUint16(half >>> 16), ...encodeUint16(half), ((ticks % 2) << 7) | 0x7e, 0];
}
