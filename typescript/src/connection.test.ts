import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";

test("it prefers ws to the WebSocket of Node.js, which cannot drop a silent connection", async (context) => {
  Reflect.set(globalThis, "WebSocket", class {});
  const { Connection } = await import("./connection.js");
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  await once(server, "listening");
  const closeCode = once(server, "connection").then(([socket]) => once(socket, "close"));
  await new Promise<void>((resolve, reject) => {
    new Connection(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, "news", "token", {
      handleOpen: (connection) => resolve(connection.close()),
      handleFrame() {},
      handleClose: (_, error) => reject(error),
    });
  });
  assert.equal((await closeCode)[0], 1006); // No closing handshake
});
