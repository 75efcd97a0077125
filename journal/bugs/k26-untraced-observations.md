# K26: observations on overloaded hosts

**Found by** models, each once, in earlier runs. None lost data or gave a wrong answer.

| Observation | What one machine can show | What it cannot |
|---|---|---|
| `no_quorum` before any fault, at a load average of 160 (promise-check.md) | The simulator has no such refusal without a fault. | Whether the host had stalled the acceptors, which to a node is a pause. |
| A refusal after 2.7 s, at a load average of 200 (independent-review.md) | The limit of 2 s in simulated time. | A limit on the real clock while six threads wait for each core. |
| 101 `lease_lost` in one storm (handoff-traces.md) | All groups were 1 s late in that run, which fits one stall of the host. | The storm without that common cause: all nodes share its CPUs. |
| A transport stress test timed out (transport.md) | Every process failed at the same moment, which again fits a stall. [K25](k25-handshake-gap.md) could also stop a link. | Which of them it was. |
| RSS rose by 1 MB a minute (memory.md) | Profiles of two further soaks show bounded caches and buffers, and no leak. | RSS once the caches are full, which takes a soak of hours. |

A stall of the host is enough for the first. If the simulator pauses all nodes for 1 s during a takeover or an owner's proposal, the encoder gets
`no_quorum`, although every node runs again and no message is lost. A pause of 300 ms has no effect. The error is retryable.

**Cause.** The timeouts of a round, a takeover and a heartbeat counted the time for which the waiting node had not run.
The real loop's [grace period](../stalls.md) hides a single stall, but postpones each timer only once. With pairs of stalls of 1.1 s, 20 ms apart, five real nodes sent
5 `no_quorum` to 622 publishers, and after the fix none to 627. Both runs counted one `lease_lost`, which no publisher printed; it was not traced.

**Fix.** `env.Env.GetStalledDuration` sums the lateness of the heartbeat ticks, and those three timeouts exclude it. A round still ends after 8 s,
and the age of a lease or a cached value still includes the stall.

**Tests.** Those in `internal/testkit/sim/host_stall_test.go`, with stalls of up to 6 s. **Cost:** a node without a quorum refuses later by the length of its own stall.

**Limit.** A request that is pending during a stall of about 8 s or more can still fail (`TestKnownIssueLongStallOfAllNodesCausesNoQuorum`). The `unavailable` below has no known trigger, and so no test.

An independent tester (a model) saw one resume that raced with an `end` get `unavailable` after 1.9 s, with no fault, at 511033d.
It resembles K25. 4,896 further races did not repeat it.

## The lost leases

**Found by** an independent promise check at a load average above 100: 15 to 33 streams of 128 per run got `lease_lost` while they were being acked. 3028b0d did the same.

**Cause.** In a traced run, 26 of 30 followed a reader's write-back within 15 s. The other four also failed at the owner's next version, and their rival was not identified.
A probe had a fixed timeout of 0.7 s. With later replies a live segment looked blocked, so a reader that could not confirm the record wrote it back, and that epoch preempted the owner.
The first guess, a seal after a false `isAbandoned`, matched none of the 29 flags of another traced run.

**Fix.** The timeout follows the peer's round trip, and adds the reply margin. The margin alone failed the test, because it is 0 once a lasting delay has become the round trip.
Without a margin and up to a round trip of 300 ms, the timeout is unchanged. A delay that jumps beyond both can still cause a write-back, which costs a reconnect.

**Test.** `TestLateProbeRepliesCauseNoWriteBackOverALiveOwner`.

The [stall clock](../load-control-port.md) removed the limit of 8 s. Its test is now `TestLongStallOfAllNodesFailsNoTakeover`.
