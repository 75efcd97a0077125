# The tail of a takeover in a storm

## Problem

A standby that lacked the other replica's last chunks fetched them in 0.35 to 0.9 s, although the encoder was resending the same bytes
([inline-tails.md](inline-tails.md)). Each takeover's states, chunk arrivals and acks were traced, in ms after its `Hello`.

| Takeovers | In the model's reference storm | On packets | On packets, with a saturated host |
|---|---|---|---|
| All | 3,311 | 1,536 | 347 |
| The standby's own copy is the longest | 15% | 1.8% | 24% |
| The standby lacks the tail | 0.06% | 1.8% | 10% |

The runs on packets are `packets/reference-storm` with 42 to 100 moved streams, 30 to 48 neighbors and no readers, on 8 cores of a busy host.
A run counts as saturated if its `startup_ack_delay_ms` p99 exceeds 1.3 s.

**Wrong guesses.**

- Fetches are not the model's p99. Its slow seeds have two or three standbys whose links stall for 0.5 to 0.9 s.
- The fence reply with up to 64 KiB was no fast path. It took three round trips on the cold control connection, until 300 to 400 instead of 110.
- On packets most of the slowest streams have no tail. They wait for [their own resend](handoff-resend.md).

## Choice

A fence reply has the headers of a tail above 8 KiB. The takeover joins them with the payloads of its encoder's early data, if offset, length
and CRC agree, while the fetch is in flight. The first to finish counts. Epoch, attempt, flags and time are thus those that a reader may have seen, and
the cut, the end and the durability of the tail are those of S4. `A-resend` in `protomodel` fails if another session supplies the payloads, or the encoder the headers.

| Own gain | Before | After |
|---|---|---|
| On packets: a missing tail is at the standby, median of 10 and of 17 | 342 | 121 |
| The slowest of them | 481 | 243 |
| On packets: the worst of 42 moved streams, three pairs | 1,528; 1,107; 1,265 | 992; 1,003; 1,218 |
| Four more unsaturated pairs, with ten standby connections | 998; 1,047; 971; 1,193 | 875; 979; 1,082; 925 |
| Model: the worst ack delay of its two such streams | 1,317 | 914 |
| Model: the moved streams' p99, mean of 8 seeds | 1,342 | 1,341 |

The median gain of the seven pairs is 104, but runs without such a tail differ by as much. The evidence is the first row: 220 ms for 1.8% of the
streams, whose median delay was 1,009 where the p99 of all was 1,084.

**Cost.** An encoder without early data, or a new session, now fetches a tail of 8 to 64 KiB. The fetch of a rebuilt tail is wasted.

**What failed.** In the model's `link cut` the worst stream rose from 8.2 to 9.7 s (mean of 8 seeds). A slow fetch from a live owner had given the third
replica time to reply, which drops that tail. A rebuilt one was instead written through the congested links, in 5 to 7 s. The writer's own reply
therefore has no headers, which gives 8.4 s.

## A tail that begins with an acked chunk

An ack leaves the owner at the commit, and the watermark only with the next chunk. A tail therefore often begins with a chunk that the encoder does not resend, and the
rebuild failed. That hit a standby whose own copy trails or that has none: 0.6% of the takeovers on the model's crowded hosts, for 140 to 490 ms, and 1.1% on full uplinks, for 250 to 830.
Every fetch of those runs had that cause. On 150 real nodes, two of the 14 slowest streams fetched for 500 ms.

17c6c5b8 let the cut count the `Hello`'s acked offset, if a header of the longest reply ended there, and modelled that rule as `A-acked-cut`. On crowded hosts no fetch remained,
and the mean p99 of six seeds fell from 1,224 to 1,159 ms, and the worst seed's from 1,549 to 1,256.

**It was removed in review,** because the number of copies must not depend on a client's input. An encoder that reports an unacked chunk as acked could have up to 512 KiB of its stream sealed with one copy, until repair adds the others,
and readers would get those bytes. The mutant `noS4AckedOffset` showed that. A reply with the acked chunk's payload would need no trust, but fits the control lane only below 650 kbps. Counting the acked offset for the
standby's own copy too changed no figure.

## Rejected

| Design | Result |
|---|---|
| Drop a tail as soon as all three replies show that it was never acked, like `CanResend` of e548b14 | It needs the owner's reply, so a storm gains nothing. `link cut` took 8.9 s instead of 8.4, and the slow-node scenarios did not gain. Commits "Drop a tail at once if the other replies show that it was never acked" and "Remove the immediate drop of an unacked tail". |
| Write early data behind a tail that is not yet durable | The worst ack is nearly always the tail's own. The model's p99 stayed at 1,341. Commits "Write early data behind a tail before that is durable" and "Remove the writing of early data behind a pending tail". |
| Seal at the end, and copy the tail later | The loss of one disk then leaves a hole below a sealed end. |
| Send the tail to the other replica with the fence | Every takeover would send 62 KB on a cold connection. |

## What remains

A tail is still written before the record is proposed, which costs a median of 126 ms on packets. Overlapping both could gain at most 59 ms at the p99 of
those runs, and 87 on a saturated host. In the model an unsafe prototype gained 20 ms in the mean p99, and up to 158 on one seed.

It was not built. If the new owner died with its record accepted and its copy incomplete, acked bytes would be only in the old segment, beyond its
sealed end. The record would have to keep that segment recoverable until a further version, and expiry, release, the witness, deletion (S7)
and declarations (D1) would have to spare it.

An unsafe prototype that copies no tail at all bounds the gain: on crowded hosts, the mean p99 of nine seeds fell from 1,157 to 1,080 ms.

On uplinks that carry 1.3 times the required copies after a storm, three quarters of the takeovers write a tail, and the p99 is 2.3 s. The slowest tails wait up to 1.1 s behind other
streams' backlogs, on a link that has lost a packet in slow start. None of these changes gained more than the seeds vary:

| Change | Seeds | Mean p99 before | After |
|---|---|---|---|
| Both remote copies are required until a takeover's first commit | 6 | 2,261 | 2,208 |
| The third copy becomes required once its link is 100 ms faster | 6 | 2,261 | 2,381 |
| Owners roll away from a region as soon as a standby finds it silent | 6 | 2,261 | 1,974 |
| The pacer's floor is 1.15 times the sessions' bitrates, in place of 1.6 | 6 | 2,261 | 1,950 |
| The same, on more seeds and a later commit | 15 | 2,429 | 2,432 |
| Both the early roll and the lower floor | 6 | 2,261 | 2,174 |
