# Broadcasts and events

## Problem

A backend needs to hear that a stream went live, and to find broadcasts by time. Neither may add a step to a
takeover or use a central table. Events must survive any node and an hour without a receiver, and a zombie must
send none that is false.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Where an event is born | The owner sends it, or queues it on its disk: it dies with the owner, and a zombie has no test of truth. Acceptors diff successive records: they miss versions, and see some that are never chosen. | In the record, by the proposal that causes it. |
| An hour of backlog | All in the record: a publisher that reconnects each second adds 7,200 events. Merging interruptions: no longer at least once. | A log of registers for each stream. It reuses the merge, list and trim of descriptors, so catch-up, shard moves and acceptors of the first release needed no change. |
| Who sends | Each proposer: the seal and the next takeover are 200 ms apart, so it would repeat most events or read a quorum first. | The shard's coordinator, with the proposer as a fallback. A reconnect costs one notice, a few reports and one trim. |
| Finding undelivered events | Repair's reports and scans: 30 to 60 s late, and a further read for each stored stream. | A local index of them, written with the record. It is the durable queue, so memory can be capped. |
| Listing by time | Index registers for each hour: a central table, with no way to delete an entry. | A local index on each acceptor, as a hint that the record confirms. Classes of duration turn an overlap query into 11 range scans. |
| `resumed` | At the first byte, as `started` is: one more Accept for every stream of a storm. | In the takeover's record, if the session has sent bytes before. |
| Timeout | Setting `Ended`: a node of the first release would tell the returning spool that its own end was confirmed. | A separate flag, which keeps the session. |

## Mistakes

- The timeout was first tied to the record's revision. Retention trims a disconnected stream every few minutes, and
  would have restarted it each time.
- A move scheduled for a short history delayed that of a long one: 120 broadcasts in a row left 55 in the record.
- Acceptors whose report timed out all delivered the events themselves. After a coordinator's death 600 events had
  298 repetitions, and 160 once they did so only for a coordinator that is still reachable. The rest come from the
  proposer and the next coordinator.
- 240,000 seeds found nine failures. Six were listings that missed a broadcast, because
  `ResolveRecord` returns what the owner knows to be chosen, which can be one version old. Two were searches that revealed an
  unsynced deletion. One was the oracle's: a shard move turned the voters of a superseded proposal into a majority.

## Measurements

| Stored broadcasts | Listed in one hour | Index entries read, 5 nodes | Time in ms | CPU in ms |
|---|---|---|---|---|
| 100,000 | 1,354 | 12,285 | 358 | 196 |
| 1,000,000 | 1,354 | 12,285 | 313 | 173 |

Each is the mean of 20 listings in one run, on a busy machine.

The full `regional-storm` was invalid even without a receiver, at a load average above 100. These runs have a fifth of its
streams on 30 nodes, and alternate. A harness lag above 50 ms makes a run invalid, so only the first pair can be compared.

| Pair | Receiver | Harness lag p99 | `max_ack_delay_ms` p99 | `resume_ms` p99 | Event delay p99, max | CPU seconds |
|---|---|---|---|---|---|---|
| 1 | No | 19 | 620 | 410 | | 174 |
| | Yes | 9 | 538 | 406 | 407, 550 | 209 |
| 2 | No | 21 | 895 | 637 | | 188 |
| | Yes | 1,180 | 10,668 | 8,367 | 889, 2,001 | 235 |
| 3 | No | 4,201 | 14,896 | 9,035 | | 223 |
| | Yes | 96 | 1,452 | 713 | 534, 747 | 241 |
| 4, profiled | Yes | 6,541 | 22,840 | 20,672 | 1,451, 6,165 | 314 |
| | No | 954 | 7,125 | 3,435 | | 259 |

Every run with a receiver used 8 to 25% more CPU, which the profiles do not explain: both have 153 s of samples, with under 1% in
the sender. Maintaining the indexes takes 1.5% with or without a receiver.

3,000 simulator seeds took 132 CPU seconds before `fdaf64d`, and 153 with it.

## A receiver that hangs for some streams

Each such request held one of 64 slots for 15 s. With 300 of those streams per node, the events of healthy streams waited
132 s in `TestReceiverThatHangsForSomeStreamsDelaysNoOthers`, and now wait 2 s, which includes a retry.

| Option | Result |
|---|---|
| More slots | Moves the threshold, and sends a healthy receiver larger bursts. Not built. |
| Separate slots for retries | A first attempt is not known to hang, so 300 of them still take 70 s. Not built. |
| A shorter timeout | Breaks receivers that use the documented 15 s. Not built. |
| A request gives up its slot after 1 s, and fewer failures go first | Chosen. A receiver that is slow for all streams gets up to 1,024 requests from a node, and can answer with `Retry-After`. |

## A silent encoder

Events followed connections, so a dead encoder behind a running agent stayed `live`, and a silent link took 10 s or 30 s to show.
The owner now counts the time without a chunk, for every kind of publisher. The difficulty is the way back: receivers order events by epoch and
type, so `resumed` after `interrupted` needs a new epoch.

| Option | Result |
|---|---|
| Close the connection after 6 s | Every slow publisher reconnects for each chunk, and each reconnect would count as `resumed`. Not built. |
| Seal, and keep the connection | A sealed owner does not learn of an end, a key reset or a new session. Not built. |
| Take a new epoch at the timeout | It would race with the reconnect of every publisher whose link is silent. Not built. |
| One record version at the timeout, and a new epoch at the next chunk | Chosen. That chunk waits for a takeover, and only if an event was recorded. |

With the timeout at 1.5 chunk intervals, 5,999 of 6,000 simulator seeds passed. In the other, a `broadcasts.timeout` of 300 ms ended an
idle broadcast, which costs its connected publisher one reconnect by design. One seed in eight has the short media timeout, unless its broadcast timeout is that low.

On three nodes, `interrupted` arrived 6.0 to 6.3 s after ffmpeg was stopped or its link was cut, through the agent and directly. A 2 s gap caused no event.
