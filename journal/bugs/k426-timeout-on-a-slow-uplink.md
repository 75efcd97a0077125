# K426: `--timeout` fired on a slow uplink that delivered

**Found by** an independent tester (a model). At 128 kbit/s, a chunk of 256 KiB took 16 s, and `--timeout 10s` failed.

**Cause.** Only an ack counted as progress.

**Fix.** New pieces of the first unacked chunk count too. Later chunks do not, nor do pieces that a reconnect repeats, so a node that never
commits still times out. With a timeout, a large chunk is sent as pieces unless the measured rate carries it in a quarter of that time.
Only about that much is then in flight: with pieces alone, the uplink's queue delayed the TCP acknowledgements until the node's Receipts stopped.
The socket's acked bytes were rejected: they need code for each system, and include heartbeats.

**Limit.** The uplink must still carry about 16 kB per connection within the timeout, or a whole chunk that was in flight when its rate fell.

**Test.** `TestTimeoutCountsThePiecesOfASlowChunkAsProgress`. **Cost:** a few more Receipts at the start of a connection.
