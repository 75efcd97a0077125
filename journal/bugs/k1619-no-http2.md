# K1619: players in one page shared six connections

**Found by** a tester (a model). Of 12 players of `live.m3u8` in one page, the slowest was 3 to 7 s behind.

**Cause.** Nodes spoke only HTTP/1.1, and each blocking reload held one of a browser's six connections.

**Fix.** The client listener offers HTTP/2 with TLS. Its limits and deadlines assumed one request per connection, so `isolateStreams` gives each request its own:

| With plain `net/http` | Now |
|---|---|
| 250 requests count as one connection, and a limit closes them all. | `connlimit.OpenStream` counts and resets each. Those without a token have their own list, since they could flush that of connections without a handshake. |
| The write deadline resets a follower in a pause of 30 s. | It applies only during a write. |
| A reset does not release a handler whose client reads nothing. | The connection is closed after 1 s. |
| A body below its `Content-Length` ends like a whole one. | It is reset. |

The server offers no extended CONNECT, so a browser opens its WebSocket with HTTP/1.1. The Go client offers only that.

**Tests.** `TestEachHTTP2RequestCountsAsAConnection`, `TestWriteDeadlineOfHTTP2EndsOnlyABlockedWrite`, `TestTruncatedHTTP2ReplyIsReset`, `TestConnectionIsNotEvictedWhileAStreamIsActive`.
The tester's script uses `baton dev`, which has no TLS. In a copy with TLS on the node, all 12 players were 1.5 to 1.8 s behind, and a WebSocket opened from the same page.

**Without TLS** a browser has no HTTP/2, and the unchanged script still fails. It fails by more since parts [wait for their audio](../live-playlist-from-the-log.md), probably because a reload then holds its connection
for 0.35 s instead of 0.2 s: in one pair of runs on a busy host the players were 5 to 10 s behind, against 2 to 7 s. Only an early reply to a blocking reload would avoid that, which is K1618.

**Cost.** A browser repeats a failed request on the same connection until it finds that dead. Behind a TCP load balancer with one URL, it may thus leave a silent node later than with HTTP/1.1. That was not measured.

## Two regressions of that fix

**Found by** a tester (a model).

**Three paused MP4 files froze a page's other requests for 14 to 30 s.** Chromium grants 6 MiB to a stream and 15 MiB to its connection, and the node filled those windows.
A browser's read of `data` now sends a graceful GOAWAY, and a third one on the same connection is redirected to itself. The page's worst delay is then 37 ms, as with 0.4.
`HTTP_1_1_REQUIRED` would break Go's client, and short range replies would repeat the scan of the file. nginx cannot do this, so its sample no longer offers HTTP/2.
The cost is a TLS handshake per such read. The test is `TestLongRepliesOfABrowserLeaveTheirConnectionToOtherRequests`.

**2,000 connections without a token took 379 MiB, against 119 with HTTP/1.1.** Each had opened 250 requests. The limit is now 100, and the eviction of a request also closes its idle connection: 163 MiB.
`TestIdleStreamsDisplaceOnlyEachOtherAndTheirIdleConnections` replaces a test that required that connection to stay open.
