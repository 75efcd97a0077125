# K155: RTMP connect commands exhausted memory

**Found by** an independent tester (a model). 4,500 connections with one deeply nested `connect` each took over 1.5 GiB.

**Cause.** The AMF0 decoder recurses without a limit, which grew each goroutine's stack, and the connection retained the
whole result.

**Fix.** A command with over 128 object or array markers is refused before it is decoded. The connection keeps only `app` and
`tcUrl`.

**Test.** A case of `TestBadInputGetsASpecificError`, and the tests in internal/media/rtmp/command_test.go. **Cost:** none;
an encoder's command has about 20 such bytes.
