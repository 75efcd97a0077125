# K1250: a dead connection delays the acks on an attempt's others

`attempt.sendStatus` wrote a `Receipt` to each connection in turn, under `statusMutex`. A dead connection stays a member until its read times out
after 10 to 11 s. Once its send buffer was full, the write blocked, and no other connection got a new committed offset or could join. Commits and readers were not delayed.

The runs had 3.8 Mbps, a round trip of 60 ms, CUBIC, and 1 or 3% loss each way. The figure is the worst age of an unacked byte from 5 s after the failure on.

| Failure | Cause | Before | Change | After |
|---|---|---|---|---|
| UDP is blocked, and the path returns to TCP | quic-go buffers one packet beyond its congestion window, which loss has shrunk | 2.3 to 2.9 s in 3 of 3 runs | `quicsocket.sendBuffer` | At most 0.4 s in 4 runs |
| One of two bonded modems fails, with `--transport tcp` | After the failed write, `tls.Conn.Close` blocked for another 5 s in its `close_notify` | Over 4 s, until the run ended, in 3 of 7 | The close runs on its own goroutine | 1.2 to 4.1 s in 4 of 12 |

## The blocked write

A `Receipt` lists every connection, so with 48 of them the kernel's buffer is full 7 to 10 s after the failure. In `packets/two-modems.yaml`, the worst ack delay of the group
`alternating` was 2.2 to 4.7 s in six runs on an idle machine. A trace of the clients showed no chunk that the node lacked for over 450 ms, so only the acks waited.

**Fix.** Each connection of an attempt with several writes the latest status on a goroutine that lasts while it has one to write. An only connection is still written
by the notifier, so it keeps both earlier changes. A `Join` waits up to 100 ms for the receipts on the earlier connections, and the last status for all of its writes.
In four alternating runs on a busy host, that delay fell from 1,081; 1,150; 4,468 and 3,683 ms to 441, 510, 386 and 403.

**Test.** `TestFullSocketDelaysNoFrameOfAnother`.

**Cost.** About 1 µs per connection and status, and nothing with one connection. `BenchmarkSendStatus` on one core of a busy host, without the writes themselves, in µs:

| Connections | Before | After |
|---|---|---|
| 1 | 0.25, 0.27 | 0.30, 0.28 |
| 5 | 0.81, 0.80 | 5.2, 7.1 |
| 48 | 6.0, 5.7 | 51, 63 |
