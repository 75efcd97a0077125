// Publishes the encoded frames of standard input, a JSON list, for e2e/frames_test.go.

import { json } from "node:stream/consumers";
import { FrameWriter, Publisher } from "./index.js";

interface Frame {
  is_video: boolean;
  is_keyframe: boolean;
  data: string;
  presentation_us: number;
  decode_us: number;
}

const [stream = "", video] = process.argv.slice(2);
const publisher = new Publisher({ servers: process.env.BATON_SERVER!.split(","), stream, token: process.env.BATON_TOKEN! });
const writer = new FrameWriter(publisher, { video: video === "h264" || video === "h265" ? video : undefined, audio: "aac" });
for (const input of (await json(process.stdin)) as Frame[]) {
  const frame = { data: Buffer.from(input.data, "base64"), timestampMicroseconds: input.presentation_us };
  if (input.is_video) writer.writeVideo({ ...frame, decodeTimestampMicroseconds: input.decode_us, isKeyframe: input.is_keyframe });
  else writer.writeAudio(frame);
}
writer.flush();
await publisher.end();
