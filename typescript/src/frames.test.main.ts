// Publishes the encoded frames of standard input, a JSON list, for e2e/frames_test.go.

import { json } from "node:stream/consumers";
import { FrameWriter, Publisher } from "./index.js";
import { type InputFrame, writeInputFrame } from "./input_frame.test.util.js";

const [stream = "", video] = process.argv.slice(2);
const publisher = new Publisher({ servers: process.env.BATON_SERVER!.split(","), stream, token: process.env.BATON_TOKEN! });
const writer = new FrameWriter(publisher, { video: video === "h264" || video === "h265" ? video : undefined, audio: "aac" });
for (const frame of (await json(process.stdin)) as InputFrame[]) writeInputFrame(writer, frame);
writer.flush();
await publisher.end();
