# K1250: a dead connection delays the acks on an attempt's others

`attempt.sendStatus` writes a `Receipt` to each connection in turn, under `statusMutex`. A dead connection stays a member until its read times out
after 10 to 11 s. Once its send buffer is full, the write blocks, and no other connection gets a new committed offset or can join. Commits and readers are not delayed.

The runs had 3.8 Mbps, a round trip of 60 ms, CUBIC, and 1 or 3% loss each way. The figure is the worst age of an unacked byte from 5 s after the failure on.

| Failure | Cause | Before | Change | After |
|---|---|---|---|---|
| UDP is blocked, and the path returns to TCP | quic-go buffers one packet beyond its congestion window, which loss has shrunk | 2.3 to 2.9 s in 3 of 3 runs | `quicsocket.sendBuffer` | At most 0.4 s in 4 runs |
| One of two bonded modems fails, with `--transport tcp` | After the failed write, `tls.Conn.Close` blocked for another 5 s in its `close_notify` | Over 4 s, until the run ended, in 3 of 7 | The close runs on its own goroutine | 1.2 to 4.1 s in 4 of 12 |

## Open

The remaining delay is the blocked TCP write itself. A `Receipt` lists every connection, so with 48 of them the kernel's buffer is full 7 to 10 s after the failure.

A goroutine per connection that sends its latest status would remove it, and would replace both changes. That adds a wake-up per connection and status
to every stream that has just moved, and its cost in a storm is not measured.

`packets/two-modems.yaml` shows the same symptom without loss and with the default transport: the worst ack delay of its group `alternating` was 2.2 to 4.7 s in six runs on an idle machine,
and 2.0 s in one run of 0.3. The late acks arrived as the failed modem returned. In a run with a delay of 2.2 s, a trace of the clients showed no chunk that the node lacked for over 450 ms, so only the acks waited. The blocked
write itself was not traced there. Four streams with `transport: quic` had at most 435 ms, in one run.
