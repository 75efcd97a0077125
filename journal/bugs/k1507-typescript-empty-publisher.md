# K1507: a TypeScript publisher without a byte took the stream, and wrote chunks of 4 MiB

**Found by** a tester (a model). By reading: it replaced the live publisher and ended the stream. A link that drops often could repeat one large chunk for ever.

**Cause.** The second `Hello` did not wait for input, and the chunk limit was the protocol's.

**Fix.** Without a byte it only checks its token, and disconnects until the first write. Chunks have at most 64 KiB. It also follows `retry_after_ms`.

**Tests.** "without a byte it requests no takeover and ends nothing" and "a Report precedes the backlog, whose chunks are short" in `publisher.test.ts`.

**Cost.** A first write that follows the check waits for a new connection.
