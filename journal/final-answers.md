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

## The promise of a tokenless `Hello`

Winning epoch 1 while creating the session saved a new stream one round ([storm.md](storm.md): a p99
start of 347 ms in place of 455), and left a register if no `Hello` followed. A promise that expires
would give epoch 1 two winners. The session now only reads, and a new stream takes three rounds again.
Reconnects are unchanged.
