import { chunkHeaderBytes } from "./protocol.js";

export interface Chunk {
  /** The whole Chunk frame. */
  frame: Uint8Array<ArrayBuffer>;
  writeClockMs: number;
  /** The payload bytes that were written before this chunk, and with it. */
  startPosition: number;
  endPosition: number;
}

/** The unacked chunks of a session, in order. Chunks are numbered from 0. */
export class Backlog {
  firstIndex = 0;
  endIndex = 0;
  ackedPosition = 0;
  writtenPosition = 0;
  private readonly chunksByIndex = new Map<number, Chunk>();

  get byteCount(): number {
    return this.writtenPosition - this.ackedPosition;
  }

  getChunk(index: number): Chunk | undefined {
    return this.chunksByIndex.get(index);
  }

  getAgeMs(nowMs: number): number {
    return nowMs - (this.getChunk(this.firstIndex)?.writeClockMs ?? nowMs);
  }

  listPayloads(): Uint8Array<ArrayBuffer>[] {
    return Array.from(this.chunksByIndex.values(), ({ frame }) => frame.subarray(chunkHeaderBytes));
  }

  appendChunk(frame: Uint8Array<ArrayBuffer>, writeClockMs: number): void {
    const startPosition = this.writtenPosition;
    this.writtenPosition += frame.length - chunkHeaderBytes;
    this.chunksByIndex.set(this.endIndex++, { frame, writeClockMs, startPosition, endPosition: this.writtenPosition });
  }

  /** Discards the chunks that end at or below position. */
  releaseChunks(position: number): void {
    for (let chunk = this.getChunk(this.firstIndex); chunk && chunk.endPosition <= position; chunk = this.getChunk(this.firstIndex)) {
      this.ackedPosition = chunk.endPosition;
      this.chunksByIndex.delete(this.firstIndex++);
    }
  }
}
