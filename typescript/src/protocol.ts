// The frames of docs/protocol.md that a publisher with one connection needs.

export const subprotocol = "baton.v2";
/** A lost connection repeats a whole chunk, so it is short: 2 s at 250 kbit/s. It is a multiple of an MPEG-TS packet. */
export const maxPayloadBytes = 348 * 188;
export const chunkHeaderBytes = 41;

export enum FrameType {
  Hello = 1,
  Session = 2,
  Resume = 3,
  Chunk = 4,
  Heartbeat = 6,
  End = 7,
  Ended = 8,
  Refuse = 9,
  Drain = 10,
  Authorize = 11,
  Receipt = 14,
  Advice = 16,
  Watch = 17,
  Notice = 18,
  Report = 20,
}

/** The fields of a node's frames, with the value that each has when it is missing. */
const defaultFields = {
  resume_token: "",
  redirect_to: "",
  node: "",
  committed_offset: 0,
  assembled_offset: 0,
  end_offset: 0,
  code: "",
  message: "",
  retryable: false,
  retry_after_ms: 0,
  alternatives: [] as string[] | null,
  standby: "",
  stalled: false,
  move_to: "",
  sparse: false,
  owner: "",
  sequence: 0,
};

export type NodeFrame = typeof defaultFields & { type: FrameType };

/** Throws if data is malformed. */
export function decodeFrame(data: ArrayBuffer): NodeFrame {
  const view = new DataView(data);
  const type = view.getUint8(0);
  if (type === FrameType.Receipt) {
    return { ...defaultFields, type, committed_offset: Number(view.getBigUint64(1)), assembled_offset: Number(view.getBigUint64(9)) };
  }
  return { ...defaultFields, ...JSON.parse(new TextDecoder().decode(data.slice(1)) || "{}"), type };
}

export function encodeFrame(type: FrameType, body?: object): Uint8Array<ArrayBuffer> {
  return new TextEncoder().encode(String.fromCharCode(type) + (body ? JSON.stringify(body) : ""));
}

export interface ChunkOptions {
  /** The media time. HLS and reads by time use it. */
  timestampMicroseconds?: number;
  /** A decoder can start here, so the chunk starts an HLS segment. */
  isKeyframe?: boolean;
  /** The timeline or the codec changes here. */
  isDiscontinuity?: boolean;
  /** The chunk starts an HLS segment, although no decoder can start here. */
  isSplit?: boolean;
}

/** Copies payload into a Chunk frame, which addressChunk completes before each transmission. */
export function encodeChunk(payload: Uint8Array, writeClockMs: number, options: ChunkOptions): Uint8Array<ArrayBuffer> {
  const frame = new Uint8Array(chunkHeaderBytes + payload.length);
  const view = new DataView(frame.buffer);
  view.setUint8(0, FrameType.Chunk);
  view.setBigUint64(9, BigInt(writeClockMs));
  view.setBigInt64(17, BigInt(Math.round(options.timestampMicroseconds ?? 0)) * 1000n);
  view.setUint32(25, payload.length);
  view.setUint32(29, computeCrc32c(payload));
  view.setUint32(37, (options.isKeyframe ? 1 : 0) | (options.isDiscontinuity ? 2 : 0) | (options.isSplit ? 4 : 0));
  frame.set(payload, chunkHeaderBytes);
  return frame;
}

export function addressChunk(frame: Uint8Array<ArrayBuffer>, offset: number, attempt: number): Uint8Array<ArrayBuffer> {
  const view = new DataView(frame.buffer);
  view.setBigUint64(1, BigInt(offset));
  view.setUint32(33, attempt);
  return frame;
}

const crcTable = Uint32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  return crc;
});

function computeCrc32c(data: Uint8Array): number {
  let crc = 0xffffffff;
  for (const byte of data) crc = (crc >>> 8) ^ crcTable[(crc ^ byte) & 0xff]!;
  return ~crc >>> 0;
}
