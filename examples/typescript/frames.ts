// The frames of docs/protocol.md that a publisher needs.

export enum FrameType {
  Hello = 1,
  Session = 2,
  Resume = 3,
  Chunk = 4,
  Ack = 5,
  Heartbeat = 6,
  End = 7,
  Ended = 8,
  Refuse = 9,
}

export interface Hello {
  resume_token?: string;
  attempt?: number;
  acked_offset?: number;
  clock_ms?: number;
}

/** The fields of a node's frames, with the value that each has when it is missing. */
const defaultFields = { resume_token: "", node: "", committed_offset: 0, end_offset: 0, code: "", message: "", retryable: false };

export type NodeFrame = typeof defaultFields & { type: FrameType };

export function decodeFrame(data: Buffer): NodeFrame {
  const type = data.readUInt8(0);
  if (type === FrameType.Ack) {
    return { ...defaultFields, type, committed_offset: Number(data.readBigUInt64BE(1)) };
  }
  return { ...defaultFields, ...JSON.parse(data.toString("utf8", 1) || "{}"), type };
}

export function encodeHello(hello: Hello): Buffer {
  return Buffer.concat([Buffer.of(FrameType.Hello), Buffer.from(JSON.stringify(hello))]);
}

export interface Chunk {
  payload: Buffer;
  /** When the publisher received the payload, by the clock of Hello.clock_ms. */
  writeClockMs: number;
}

/** Leaves timestamp and flags at 0. */
export function encodeChunk(offset: number, attempt: number, { payload, writeClockMs }: Chunk): Buffer {
  const header = Buffer.alloc(41);
  header.writeUInt8(FrameType.Chunk, 0);
  header.writeBigUInt64BE(BigInt(offset), 1);
  header.writeBigUInt64BE(BigInt(writeClockMs), 9);
  header.writeUInt32BE(payload.length, 25);
  header.writeUInt32BE(computeCrc32c(payload), 29);
  header.writeUInt32BE(attempt, 33);
  return Buffer.concat([header, payload]);
}

const crcTable = Uint32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  return crc;
});

function computeCrc32c(data: Buffer): number {
  return ~data.reduce((crc, byte) => (crc >>> 8) ^ crcTable[(crc ^ byte) & 0xff], 0xffffffff) >>> 0;
}
