// Publishes standard input to a stream, and ends the stream at end of file.

import { Publisher } from "./index.js";

const { BATON_SERVER: servers, BATON_TOKEN: token } = process.env;
const stream = process.argv[2];
if (!servers || !token || !stream) {
  console.error("usage: BATON_SERVER=URL[,URL...] BATON_TOKEN=TOKEN node dist/main.js STREAM < FILE");
  process.exit(2);
}

async function publishInput(publisher: Publisher): Promise<void> {
  for await (const payload of process.stdin as AsyncIterable<Buffer>) {
    await publisher.waitForSpace(payload.length);
    publisher.write(payload);
  }
  await publisher.end();
}

try {
  const publisher = new Publisher({
    servers: servers.split(","),
    stream,
    token,
    maxBufferBytes: 32 << 20,
    onResume: ({ node, offset }) => console.error(`publishing to ${node} from offset ${offset}`),
    onDisconnect: (error) => console.error(error.message),
  });
  const [endOffset] = await Promise.all([publisher.done, publishInput(publisher)]);
  console.log(`ended at offset ${endOffset}`);
} catch (error) {
  console.error(String(error));
  process.exit(1);
}
