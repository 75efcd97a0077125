# K1467: `baton read --timeout` fired on a slow link that delivered

**Found by** a tester (a model): chunks of 256 KiB at 400 kbit/s never passed a timeout of 3 s. It is [K426](k426-timeout-on-a-slow-uplink.md) for a Reader without `Follow`.

**Cause.** Only a whole chunk counted as progress.

**Fix.** So do the bytes of an incomplete one, beyond what an earlier connection had. The first version failed its test: a read of a chunked HTTP body returns only with a full buffer.

**Test.** `TestBytesOfASlowChunkAreProgress`. **Cost:** such a Reader reads 16 KiB at a time, and needs that much within the timeout.
