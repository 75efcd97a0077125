// The frames of docs/protocol.md that a publisher needs.
export var FrameType;
(function (FrameType) {
    FrameType[FrameType["Hello"] = 1] = "Hello";
    FrameType[FrameType["Session"] = 2] = "Session";
    FrameType[FrameType["Resume"] = 3] = "Resume";
    FrameType[FrameType["Chunk"] = 4] = "Chunk";
    FrameType[FrameType["Ack"] = 5] = "Ack";
    FrameType[FrameType["Heartbeat"] = 6] = "Heartbeat";
    FrameType[FrameType["End"] = 7] = "End";
    FrameType[FrameType["Ended"] = 8] = "Ended";
    FrameType[FrameType["Refuse"] = 9] = "Refuse";
})(FrameType || (FrameType = {}));
/** The fields of a node's frames, with the value that each has when it is missing. */
const defaultFields = { resume_token: "", node: "", committed_offset: 0, end_offset: 0, code: "", message: "", retryable: false };
export function decodeFrame(data) {
    const type = data.readUInt8(0);
    if (type === FrameType.Ack) {
        return { ...defaultFields, type, committed_offset: Number(data.readBigUInt64BE(1)) };
    }
    return { ...defaultFields, ...JSON.parse(data.toString("utf8", 1) || "{}"), type };
}
export function encodeHello(hello) {
    return Buffer.concat([Buffer.of(FrameType.Hello), Buffer.from(JSON.stringify(hello))]);
}
/** Leaves timestamp and flags at 0. */
export function encodeChunk(offset, attempt, { payload, writeClockMs }) {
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
    for (let bit = 0; bit < 8; bit++)
        crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
    return crc;
});
function computeCrc32c(data) {
    return ~data.reduce((crc, byte) => (crc >>> 8) ^ crcTable[(crc ^ byte) & 0xff], 0xffffffff) >>> 0;
}
