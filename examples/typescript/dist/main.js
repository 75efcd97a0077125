// Publishes standard input to a stream, and ends the stream at end of file.
import { Publisher } from "./publisher.js";
const { BATON_SERVER: servers, BATON_TOKEN: token } = process.env;
const streamName = process.argv[2];
if (!servers || !token || !streamName) {
    console.error("usage: BATON_SERVER=URL[,URL...] BATON_TOKEN=TOKEN node dist/main.js STREAM < FILE");
    process.exit(2);
}
try {
    const path = `/v1/streams/${encodeURIComponent(streamName)}/publish?${new URLSearchParams({ token })}`;
    const urls = servers.split(",").map((server) => new URL(path, server.replace(/^http/, "ws")));
    const endOffset = await new Publisher(process.stdin).publish(urls);
    console.log(`ended at offset ${endOffset}`);
}
catch (error) {
    console.error(String(error));
    process.exit(1);
}
