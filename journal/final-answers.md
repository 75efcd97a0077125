# Answers that stay true

## A refusal by a record that is never chosen

A node that was cut off while it ended a stream held the only copy of that record. A `Hello` whose
majority included the node got `stream_ended`, and the next one resumed.

Requiring a majority of refusals is not enough: they may come from different records, and another
acceptor may hold the session's own record with a revision between them. Overriding the record is
unsafe, since it may be chosen. So the takeover resolves the record as a reader does, and answers from
the chosen one. That costs nothing when the replies to the `Prepare` already satisfy L3.
`stale_attempt` needs no such step: its encoder has sent a later attempt, whatever becomes of it.

## Racing sessions

Two new sessions within 150 ms, one of three sites dead, round trips of 120 ms, in the simulator.
All rows but the first stop the quorum timeout during a backoff, and draw the next epoch at random.

| Backoff before jitter | Races | `no_quorum` | `unavailable` | Slowest first `Resume` |
|---|---|---|---|---|
| 120 ms | 200 | 48 | 0 | none within 5 s |
| Two measured rounds, doubling | 200 | 0 | 2 | 2.18 s |
| Two rounds, and one more per two retries | 200 | 0 | 1 | 1.95 s |
| Two rounds (chosen) | 5,000 | 0 | 0 | 2.23 s |

Exponential backoff was the wrong guess. The second collision usually hits the winner's `Accept`, and
the loser is then refused by that record, so a longer wait only delays both.

That test had two sessions and an existing stream. With up to five, and new streams too, 125 sessions in 10,800 races
(36 configurations, round trips of 30 and 120 ms) got `unavailable`, and the slowest first `Resume` took 4.5 s. Each row adds to the one above:

| Change | `unavailable` | Slowest first `Resume` |
|---|---|---|
| An absent record no longer disproves a proposal. It counts as chosen whatever the promises, so the loser prepared again at once, eight times, and preempted the winner each time. | 92 | 2.7 s |
| The higher epoch backs off less, so that the later `Prepare` is declined | 43 | 3.0 s |
| A read precedes each further `Prepare` | 13 | 3.9 s |
| The backoff is half a round shorter | 13 | 3.3 s |
| A proposer gets eight rounds before a refused session seals for it | 13 | 3.3 s |
| A read that finds a refusing record leads to no `Prepare` | 10 | 3.2 s |
| The quorum timeout restarts whenever a competitor makes progress | 0 in 36,000 races | 3.2 s |

Two proposers that read within one round trip of each other can still collide, so the time has a tail: with two
sessions the worst of 6,000 races at 120 ms took 2.1 s from the creation of the first.

With five sessions for a new stream at 120 ms, the median of 3,000 races is 0.41 s, 29 take over 2 s, and the worst 3.4 s. In the slow ones a proposal is on
one acceptor only, so a competitor's read misses it and its `Prepare` preempts it. A proposer that skips the backoff when it finds its own proposal
left 15 over 2 s and a worst of 3.0 s, and changed nothing for two sessions. That was not worth a further rule.

## The promise of a tokenless `Hello`

Winning epoch 1 while creating the session saved a new stream one round ([storm.md](storm.md): a p99
start of 347 ms in place of 455), and left a register if no `Hello` followed. A promise that expires
would give epoch 1 two winners. The session now only reads, and a new stream takes three rounds again.
Reconnects are unchanged.
