# K17: a storm of small streams did not recover near the CPU limit

**Found by:** a review of the project (by a model).

**Symptom:** In `regional-storm.yaml` on 20 cores, the moved streams' p99 ack delay was about 30 s, against 0.86 s at
42c205a.

**Cause:** A heartbeat that was about 70 ms late counted as a dead link. Each such silence cost the node and the client
a TLS handshake, even if it ended first, and the backoff restarted with every frame. The added load made more heartbeats
late, until clients also left their owners. The adaptive timeout of 42c205a had been removed.

**Fix:** The scheduler measures slowness: a silence that ends on the old connection although its first dial connected,
or a late timer of its own. That postpones redials, probes and dials of other nodes by up to 1 s, with a half-life of
5 s. The needless dials are closed. An outage, in which the first dial gets no answer, changes nothing, and neither does
a failure that the standby confirms. A sparse stream always awaits a second heartbeat.

**Other options:** A longer fixed timeout delays every real drop. More than 1 s would break the 2 s after a change of
address.

**Tests:** internal/core/uplink/slowness_test.go, and the slow owners of `TestDetectorActions`. A fifth of that storm
(10 nodes, 1,600 moved streams) ran alternately on a busy host:

| Moved streams' p99, in seconds | 5 cores | 4 cores |
|---|---|---|
| Before | 14.2, 16.5, 0.65 | 30.2 |
| After | 0.80, 0.92, 1.01 | 14.5 |
| 42c205a | 1.40 | 1.87 |

So the storm still collapses at a load that 42c205a carried. The likely rest is the handshake and the watch of each
standby, which that release did not have; that was not traced. The full storm was not run.

**Cost:** After slowness, a client notices a new address or an unconfirmed failure up to 1 s later. A stream below
256 kbps notices a new address 400 ms later.

**The full storm** later ran on 32 cores, six times per version, at 721b948 and 815ddcf. 39bfb1f collapsed in three runs (p99 of 27 to 31 s).
With the fix, four runs had 0.7 to 1.0 s, one 4.1 s and one 17.6 s. The slow runs of both versions were those in which the host withheld most CPU time.
