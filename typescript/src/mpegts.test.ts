import assert from "node:assert/strict";
import { test } from "node:test";
import { Muxer } from "./mpegts.js";

test("the last packet of a picture of any size is stuffed", () => {
  const muxer = new Muxer();
  muxer.listTrack("h264");
  for (let paddingBytes = 200; paddingBytes < 400; paddingBytes++) {
    const packets = muxer.encodeVideo(Uint8Array.from([0, 0, 0, 1, 0x41, ...new Array<number>(paddingBytes).fill(0x99)]), 0, 0, false);
    assert.equal(packets.at(-188 + 3)! & 0x20, 0x20, `paddingBytes=${paddingBytes}`);
  }
});
