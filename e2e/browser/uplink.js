import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";

/**
 * Starts a proxy that stands for a browser's uplink to the local cluster. While it is down it passes and
 * refuses nothing, and the connections of that time never recover, as after a change of address.
 */
export async function startUplink() {
  /** @type {Set<import("node:stream").Duplex>} */
  const sockets = new Set();
  let isDown = false;
  // A probe needs only some reply.
  const server = createServer((_, response) => isDown || response.writeHead(502).end());
  server.on("connect", (request, client) => {
    const { hostname, port } = new URL(`http://${request.url}`);
    sockets.add(client.on("error", () => {}));
    if (isDown || hostname !== "127.0.0.1") return;
    const node = connect({ port: Number(port), host: hostname, noDelay: true }, () => {
      if (!sockets.has(client)) return;
      client.write("HTTP/1.1 200 OK\r\n\r\n");
      client.pipe(node).pipe(client);
    });
    sockets.add(node.on("error", () => sockets.has(client) && client.destroy()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
    disconnect() {
      isDown = true;
      for (const socket of sockets) socket.unpipe();
      sockets.clear();
    },
    reconnect() {
      isDown = false;
    },
  };
}
