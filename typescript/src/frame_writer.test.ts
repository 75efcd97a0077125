import assert from "node:assert/strict";
import { test } from "node:test";
import { type ChunkOptions, FrameWriter, type FrameWriterOptions } from "./index.js";

const adtsFrame = Uint8Array.of(0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 0);
const createVideoData = (byteCount = 10) => Uint8Array.from({ length: byteCount }, (_, index) => [0, 0, 0, 1, 0x09, 0xf0][index] ?? index % 251);

function createWriter(options: FrameWriterOptions) {
  const sink = { chunks: [] as (ChunkOptions & { payload: Uint8Array })[], isFull: false };
  const checkSpace = () => assert(!sink.isFull, "buffer_full");
  const appendPayload = (payload: Uint8Array, chunkOptions: ChunkOptions) => void sink.chunks.push({ ...chunkOptions, payload });
  const writer = new FrameWriter({ checkSpace, appendPayload, addFlushCallback() {}, expectContinuousInput() {} }, options);
  const writeVideo = (milliseconds: number, isKeyframe: boolean, data = createVideoData()) => writer.writeVideo({ data, timestampMicroseconds: 1000 * milliseconds, isKeyframe });
  const describeChunks = () => sink.chunks.map((chunk) => `${chunk.timestampMicroseconds! / 1000}${chunk.isKeyframe ? "K" : ""}${chunk.isDiscontinuity ? "D" : ""}`).join(" ");
  return { writer, sink, writeVideo, describeChunks };
}

/** Returns the payload of the video packets, and checks their continuity counters. */
function extractVideo(chunks: { payload: Uint8Array }[]): Buffer[] {
  let counter = 0;
  return chunks.map(({ payload }) => {
    const parts: Uint8Array[] = [];
    assert.equal(payload.length % 188, 0);
    for (let start = 0; start < payload.length; start += 188) {
      const packet = Buffer.from(payload.subarray(start, start + 188));
      if ((packet.readUInt16BE(1) & 0x1fff) !== 0x100) continue;
      assert.equal(packet[3]! & 0x0f, counter++ % 16);
      parts.push(packet.subarray(packet[3]! & 0x20 ? 5 + packet[4]! : 4));
    }
    const pes = Buffer.concat(parts);
    return pes.subarray(9 + pes[8]!);
  });
}

test("frames of every size keep their bytes, also when a write is repeated", () => {
  const { sink, writeVideo } = createWriter({ video: "h264" });
  const frames = Array.from({ length: 600 }, (_, index) => createVideoData(6 + index));
  for (const [index, data] of frames.entries()) {
    sink.isFull = true;
    assert.throws(() => writeVideo(40 * index, index % 50 === 0, data), /buffer_full/);
    sink.isFull = false;
    writeVideo(40 * index, index % 50 === 0, data);
  }
  assert.deepEqual(extractVideo(sink.chunks), frames.map((data) => Buffer.from(data)));
});

test("segments start at keyframes, and a timestamp jump is a discontinuity at the next", () => {
  const { writeVideo, describeChunks } = createWriter({ video: "h264" });
  for (const frame of "0K 400K 800K 840 5000K 5040 100 140K".split(" ")) writeVideo(parseInt(frame), frame.endsWith("K"));
  assert.equal(describeChunks(), "0KD 400 800K 840 5000KD 5040 5080 140KD");
});

/** Returns the stream types of each PMT. */
function listTables(chunks: { payload: Uint8Array }[]): string[] {
  const data = Buffer.concat(chunks.map(({ payload }) => payload));
  const packets = Array.from({ length: data.length / 188 }, (_, index) => data.subarray(188 * index, 188 * (index + 1)));
  return packets
    .filter((packet) => (packet.readUInt16BE(1) & 0x1fff) === 0x1000)
    .map((packet) => [...packet.subarray(5 + packet[4]! + 13, -4).filter((_, index) => index % 5 === 0)].join());
}

test("the first frames wait for the other track for 1 s, and the tables list only tracks with a frame", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const both = createWriter({ video: "h264", audio: "aac" });
  both.writer.writeAudio({ data: adtsFrame, timestampMicroseconds: 0 });
  both.writeVideo(30, true);
  assert.equal(both.describeChunks(), "0KD 30");
  assert.deepEqual(listTables(both.sink.chunks), ["27,15", "27,15"]);

  const idle = createWriter({ video: "h264", audio: "aac" });
  idle.writeVideo(0, true);
  assert.equal(idle.describeChunks(), "");
  context.mock.timers.tick(1000);
  assert.deepEqual(listTables(idle.sink.chunks), ["27"]);

  const late = createWriter({ video: "h264", audio: "aac" });
  for (let index = 0; index < 1000; index++) late.writer.writeAudio({ data: adtsFrame, timestampMicroseconds: 20_000 * index });
  assert.equal(late.sink.chunks.length, 1000);
  late.writeVideo(20_000, true);
  assert.deepEqual([...new Set(listTables(late.sink.chunks))], ["15", "27,15"]);
});

test("audio starts the segments of a stream without video", () => {
  const audio = createWriter({ audio: "aac" });
  for (const milliseconds of [0, 400, 800]) audio.writer.writeAudio({ data: adtsFrame, timestampMicroseconds: 1000 * milliseconds });
  assert.equal(audio.describeChunks(), "0KD 400 800K");
});

test("invalid frames are refused", () => {
  const { writer, sink, writeVideo } = createWriter({ video: "h264", audio: "aac" });
  assert.throws(() => writeVideo(0, false), /must be a keyframe/);
  assert.throws(() => writeVideo(0, true, Uint8Array.of(0, 0, 0, 2, 0x65, 0)), /Annex B/);
  assert.throws(() => writeVideo(NaN, true), /timestamp=NaN/);
  assert.throws(() => writer.writeAudio({ data: Uint8Array.of(0x21, 0), timestampMicroseconds: 0 }), /ADTS/);
  assert.throws(() => createWriter({}), /expected video/);
  assert.deepEqual(sink.chunks, []);
});
