# The simulator: what it checks, and what it found

## Problem

Bounded models had checked the protocol's rules, but not their implementation, and not repair,
retention, archiving or reads. Tests on real processes take seconds per handoff and cannot be
replayed. The state machines do no I/O, so the production engine can run from a seed instead.

## What counts as chosen

The oracle must not ask the code under test. Three definitions were considered; only the last was built.

| Definition | Flaw |
|---|---|
| A majority of disks holds the vote now | An acceptor may vote and then be wiped. Its vote still counts until it registers a new incarnation, so correct acks would be reported. |
| A majority ever voted, and each chosen record must extend the last | L6 rejects some of those majorities, and a later record then correctly ignores them. |
| A majority ever voted, and each chunk that a client saw must be in that record and in every later proposal | It misses an early ack only where L6 alone makes it early. Scripts cover L6. |

Checking later proposals, chosen or not, reports a bad takeover at its first synced vote.

## Bugs in the product

| Bug | Seeds | Fix |
|---|---|---|
| **Wrong answer.** A read reported a committed offset below an earlier ack. A takeover had copied an acked tail, and the reader saw its record chosen before the new owner did. | 2 of 20,000 | A writer reports no watermark until it knows that its record is chosen. |
| An owner that could not be a replica ignored the other nodes of its site. It wrote two copies indefinitely, and refused with one other site down. | 50 of 20,000 | Placement substitutes within the site. |
| A confirmed drain never started: the only node that knew the new map was wiped. | 1 of 20,000 | Acceptors publish a map that they find in their register. |
| A tail copy to a replica that had just died waited 3 s, and then refused although a quorum was reachable. | 2 of 40,000 | Retry after a stall of 0.8 s, and prefer the older suspicion. |
| A late upload left a trimmed segment in the archive if the uploader then crashed. | 4 of 40,000 | A synced intent still leaked in 4 of 200,000 seeds, when the uploader lost its disk. A sweep of the bucket replaced it ([repair.md](repair.md)). |
| A reader sealed a live owner's new segment, because its probe overtook the first append. | 1 of 200,000 | If a replica does not know the segment, wait for the owner's reply. |

No seed lost an acked byte or committed a stale write. None of the six is in a rule that the models
had covered.

## Bugs in the simulator

- A rollback restored the disk of a destroyed node, and the oracle counted those copies.
- A second site lost data before the first site's node had been declared lost.
- Votes were not recounted under a new map. An acceptor that stays in a moved shard repeats its vote
  without another write.
- Three copies were required within 40 s, even after silent corruption. Some seeds have hundreds of
  tiny segments, and a scrub pass visits at most ten per second: 7 of 200,000 seeds failed, and all
  converged within 78 s. The bound is now one full pass of an advancing scrubber, and then the same 40 s.

## Six failures in a million seeds

The seeds replay at bab7889. Each fix was applied to that commit alone: its seeds passed, and their
traces first differed at the step that the fix changes.

| Seeds | Cause | Fix |
|---|---|---|
| 450934599074 (promise 1) | The oracle. Repair verified two of three copies of an archived segment. One was corrupted 3 ms before its reply arrived, and 8 ms after that the oracle stopped excusing it, since two others were intact. Repair then dropped the third. One copy and the archive were intact, as after any corruption that follows the drop, and no protocol can close that window. | A copy destroyed while its archived segment has a surplus replica stays excused, and no other site may lose data, until it is restored or dropped. That is the documented fault model. A copy destroyed before the segment was archived is treated as before. |
| 42011831184 (no record confirmed in 4 s) | Readers' takeovers failed in pairs. With an acceptor down, a read waits 150 ms for stragglers, so a takeover starts from a stale snapshot. Its higher epoch preempted the rival's record at one acceptor, and that record refused it at the other (L4). Both waited 1 s, and collided again. | The reader whose own failed takeover holds the highest promise retries at once, and the others wait. Jitter on the 1 s was not tried: it would add to the 3 s of promise 4. |
| 578220600000, 450934648901 (not sealed) | All replicas of an open segment restarted, so none tracked its lease. A probe reply to the repair coordinator was lost or late, and it retried only for unreachable owners. | It also retries while a replica has restarted. The first attempt changed only the quorum inspection and fixed neither seed: a retry is a local inspection, which had its own copy of the condition. |
| 42011800438, 42011826158 (membership) | A node had the end of a shard move chosen, and was destroyed before its broadcast arrived. Another acceptor of three restarted. `declare-lost` was refused as a second site, because the survivors' map still had the move, and reading the later map needed the declaration. | The check also uses the map in the node's own register. Chosen or not, it proves that the move was complete. |

## Reach

Running random seeds on the mutants shows what the simulator can find.

The first measurement was invalid. One seed failed without any mutant (the tail copy above) and so
"killed" about twenty. `mutate --seeds` now runs the unchanged code first. That run still showed
gaps: ignoring the boot ID (S1) and voting before catch-up (L5) were not detected in over 2,400
seeds. Stalls of single lanes, bursts of faults, very short outages and a bias toward the owner and
its replicas were then added together, and were not measured separately.

With them, 2,000 seeds fail for 51 of 73 mutants, and 39 of those within the first 100. Voting before
catch-up is among them. The 51 is an upper bound: six failed only a progress check after more than
100 seeds, the boot ID mutant included, and of the two replayed, one had hit the wrong scrub bound above.

The 22 survivors included all of L6, most incarnation clauses of L5, and the races between a repair
copy and its deletion. Most need several faults within one message's flight.

The fault `split_round` composes them for one lease round: a vote is lost with its disk, the voter
catches up, a late vote completes the false majority, and the encoder moves to the other majority.
It uses only delays and the disk faults of the fault model.

| Mutant, in seeds 0 to 999 | A seed that fails |
|---|---|
| L6 promises, L6 accepts | 301, 351 |
| L5 learn the highest incarnation, merge promises, catch up before voting | 514, 488, 177 |
| L5 merge incarnations | None; 10 of 865 with the fault enabled in three seeds of four |

Nine other mutants of L5 and L6 survive those seeds: L6 for reads and for the handover, the three
clauses on a peer that restarts during a registration, the empty peer, replies to an earlier boot, the
map version, and the second catch-up. A clean soak is no evidence for them; each has a scripted test
that kills its mutant. Most need a second fault on top of that sequence, and no pattern was built for them.

Scripts can be vacuous too. Seven of the first 68 mutants survived the test chosen for them, mostly
because a second mechanism masked the first. For example, L6 already discards the votes of a wiped
acceptor, so only a rolled-back one tests L5. The mutant that ends a shard move before a majority
has the handover marker survived a script with one shard: the map's register was in the moving shard,
so that change could not be chosen. With eight shards, and the new group of another shard isolated,
the old group deletes its state and the shard never votes again.

## Cost

A seed took 23 ms of CPU before repair was simulated, and about 40 ms with it, on a shared machine.
The target was 30 ms. The profile is flat: allocation is 24%, CBOR decoding 19%, and the oracle's
register checks 10%. Shorter runs would meet the target, but would no longer wait for repair.

## The second million

At 56bec4e, 4 of 1,008,000 seeds failed, all in the final read. In 892671227281 and 868204581781, a reader
repeated a takeover without end; it now adopts the record that refuses it, and both pass. A third million, at
62b5d85, had two failures. The remaining four seeds replay at eb9b742, and pass there with their fixes.
The read fixes were enabled from the last phase on, which keeps the interleaving up to there.

| Seeds | Cause | Fix |
|---|---|---|
| 573515790785 (promise 4) | Retention had deleted a segment. Two replicas said so, the third had just crashed, and the fetch waited 4 s for it. The earlier fix for archiving looked only for a newer descriptor, and a trimmed one has none. | The fetch also reads the record, and ends if its range is trimmed, deleted or moved ([read-path.md](read-path.md)). |
| 247424117619 (membership) | As in 42011800438, the only node that knew the end of a move was destroyed. It had also been in the old group, which thus lost its majority, so `declare-lost` was refused. The third new member lacked the handover marker, and would have waited for the old group anyway. | The check ignores the old group of a move that the register shows complete. A member whose old group has lost its majority inherits the marker through L5. The test fails without either change. |
| 246519771270, 244487135652 (final read) | The recovery phase lasted 182 and 296 s, during which the streams grew by a segment per four chunks. The read took one round trip per segment; the second had read 63% of its stream after 40 s. | A read prefetches small segments and the next page of descriptors. |

To look for related bugs, two temporary fault mixes ran after these fixes: 35,000 seeds with retention,
archiving, readers and a site outage, and 20,000 with membership changes, lost map notices and a fault
at each node that first adopts a map. None failed. Neither mix was run without the fixes, so its
sensitivity is unknown.

## The first million with split rounds

At ba2395f, 4 of 1,008,000 seeds failed. Each passes there with its fix. Three were errors of the oracle.

| Seeds | Cause | Fix |
|---|---|---|
| 539852386577, 514645447286 (promise 1) | The injector left the fault model. A trim in one seed, and a repair in the other, got a majority only with a lost vote. L6 rejected it, and no node deleted anything. The oracle counted it as chosen, ignored the copies that only the earlier value lists, and let further sites lose them. Its claim that no check assumes a majority to be chosen was wrong for the fault model's own check. | No other site loses data until the latest value of every register has had a majority of voters that still held it. Seeds with a loss in a second site fell from 40% to 38%. |
| 514645456027 (two copies) | An unchosen descriptor listed a wiped node. Its only acceptor had left the group, so no node could see it, let alone repair it. The chosen one had three copies. | Such a version needs two sites. Any that a current acceptor has still needs three. |
| 866166027886 (obsolete copy) | A copy was written just after a sweep listed the disk. It waited for two start delays, and the bound allows one. | The start delay is now part of the interval between passes. |

## The second million with split rounds

At 8fad149, 3 of 1,008,000 seeds failed. Each passes there with its fix, and its trace first differs at the step that the fix changes.

| Seed | Cause | Fix |
|---|---|---|
| 87671401053 (promise 1) | **A node was removed while the log could still need it.** A deletion reached a minority, and a handover copied it to the whole new group, under a higher promise. Every acceptor's reference count therefore found no segment. A proposer with that promise may still build on the earlier record, which lists the node. Asking every acceptor had been thought to rule this out ([membership.md](membership.md)). The regression test has such a record chosen after the removal. | The reference count first confirms every record or descriptor that has a higher promise. |
| 923726030801 (promise 5) | One of three sites had just died, and the new owner still suspected the only other node. It copied the tail to each of the dead site's two nodes in turn, with no third replica, and refused after 1.5 s. | A tail copy takes a suspect third replica in preference to none. |
| 154676299372 (final read) | The check. The owner had dropped a third copy, and its own was then corrupted. The recovery phase took the open segment for complete, so the outage began while the only intact copy was in that site. No byte was lost. | Recovery also requires, within the same 40 s, that no replica of an open segment is 1 s behind. |

## The third million with split rounds

At 2c0e09c, 4 of 1,008,000 seeds failed, none with lost or wrong data. Each passes there with its fix.

| Seeds | Cause | Fix |
|---|---|---|
| 448738044189 (stuck reader) | A follower's watch could not confirm a new record. Its node was a replica of the new segment, whose pushes counted as progress, so the follower never resolved the record, and its reader stayed below the gap. | Only chunks of the known open segment count. |
| 544574839778, 448738039110 (slow repair) | Dozens of copies had listed their sources just before one died. Each then held a slot for the 4 s fetch timeout, which also shrank the window to one. With the fix enabled only after the faults, recovery takes 5 and 34 s. | A copy checks its source's heartbeats before each fetch. |
| 319380169375 (final read) | The check. Catch-up had copied an unchosen record with an open segment to all acceptors, and all its replicas had restarted. The outage began 0.4 s before that segment was sealed, which blocks it (S4). | Recovery also waits until no majority has such a record. |

## The fourth million with split rounds

At 4b2fd98, 1 of 1,008,000 seeds failed: 818075063650, again because the injector left the fault model. Two of five acceptors took a deletion. They were a majority of the stream's former group of three, so the oracle took it for certain and let further sites lose the stream's copies. No node had deleted any. Only a majority of the current group makes a value certain now.

In the next million, 32 seeds failed, all with one panic of the injector: that stricter rule can refuse even the first data loss, and it then drew a node from an empty list. The fix changes no other seed, and those 32 pass.

At e96a8dc, 1,008,000 new seeds all passed.

## Where the model was more permissive than the real parts

Millions of seeds passed at 42c205a, which had three bugs of the core: an ack past a refused append, a
final refusal by an unchosen record, and a tail copy that never finished. The simulated store never
refused out of order, the oracle took any proposal as the cause of a refusal, and no chunk exceeded 12 KB.

One contract test now runs against both stores, and one against both networks. Writing them showed
further differences, all in the model: a crash kept only prefixes of the chunks, known corruption
survived a restart, a failed disk still served registers, `FindEnd` accepted a start inside a chunk,
and an empty range was an error. Not modelled: the 3 s for which the transport keeps messages for a
disconnected peer, the backpressure of a paused receiver, and the latency of register reads.

Scaling the limits down would have given large tails at no cost, but with other constants than
production has. All runs share 256 payloads of 1 to 4 MiB instead, so only the events cost time.

| Reverted fix | Seeds that fail |
|---|---|
| Ack past a refused append | The first is seed 3 |
| Refusal by an unchosen record, seen as a later `Resume` | The first is seed 603 |
| The same, with the oracle requiring a chosen cause | About 90 of 2,000 |
| Unpaced tail, first attempt | The first is seed 1,024 |
| The same, with no message loss and fewer faults while the backlog is sent | 8 of 2,000 |
| The code before the tail fix, in place of a mutant | 18 of 2,000 |

The first 15,000 seeds with a bandwidth model found two more bugs, both at 100 Mbit/s. Tails of 4 to
8 MiB were below the size that gets a reservation, so competing takeovers copied them without end.
Read-ahead requested many parts of one 4 MiB chunk, got the whole chunk for each, and timed out behind them.

The new faults made a seed more expensive: a backlog costs about 95 ms, and a long outage 380 ms. CPU time per
seed, in three runs of 1,000 seeds, each beside the others on a busy machine:

| Version | ms |
|---|---|
| Before the new faults | 33.6, 34.7, 34.1 |
| With them, and with reused packet events, in-place `Release` and one decoding per round in the oracle, which were not timed separately | 36.7, 39.1, 37.1 |
| And the lease service remembering its last decoded record | 32.7, 36.4, 31.9 |

A `GOGC` of 400 or 3,000 in place of 1,000 gained nothing.

## A million seeds

| Commit | Seeds | Failures |
|---|---|---|
| Before d2ab7cb | 494,000 | The oracle took a catch-up write for a vote. An outage followed the corruption of one of two copies under `omit_third_copy`. |
| 348559d | 1,001,000 | Two resumes took over 2 s with a 4 MiB tail, which promise 5 excludes. One outage preceded the repair of a corrupt copy under `omit_third_copy`. 1,200 events of one stream took over 40 s to deliver. |
| 9332eca | 1,001,000, from 940,000,000 | None |

Each was fixed in the harness, which now waits for that part of the recovery. The two with `omit_third_copy` are
[its stated risk](third-copy.md#the-risk). A stream's events go out one at a time, at about 20 per second in the simulator.
Those seeds were not recorded; a soak now prints them as a row of this table.

## Two fixes of the harness that were too wide

| Check | As weakened | Now |
|---|---|---|
| Events | 40 s for each event. A mutant that waits 30 s after each failed 5 of 100 seeds, against 48 before. | 40 s in all, plus the receiver's 100 ms for each. That mutant fails 45 of 100, and is part of the mutation check. |
| Promise 5 | The run waited until every large chunk was acked, on any link. | No wait. The 2 s grow only by the transfer time of the unacked bytes, which is 0 without a bandwidth limit. |

Only two seeds in a million had reached a move with a large chunk in flight, so one in 16 now sends one on purpose.
With that in every seed, at e74a121, 6 of 8,500 failed (1545, 3633, 3981, 4999, 5495, 7424). In the three that were traced,
no bandwidth was limited, a large chunk had gone to a replica that then died, and the stream made no progress for 2 s. The
likely cause is that those bytes keep their link's window full.

## After the rewrite of flow control

| Commit | Seeds | Failures |
|---|---|---|
| dca27a6 | 20,000, from 1 | 10529 |
| 90e8f51, with a large chunk in every seed | 8,500, from 1 | 1500, 1708, 2181, 2580, 2916, 3628, 5832, 7022, 7182 |
| 05f9806, with a large chunk in every seed | 11,000, from 1 | None |
| 6c5c27f | 40,000, from 1 | None |

All ten broke promise 5, for two causes in the product:

- **10529, 2181, 7022, 7182.** A replica restarted with a large chunk in flight. The writer had closed or had no room to send,
  so nothing told it for the 3 s of its timeout, and those bytes filled the link's window for every other stream. This
  confirms the guess above. A writer now fails a replica once heartbeats show another boot.
- **The other six.** A session whose token had no bitrate yet counted as new after each reconnect, and was shed with
  `overloaded`, once even before its `Resume`. A session that was admitted before is no longer shed.

The soak never reaches a redirect, an advised move or a standby's notice: their counters are 0 in every seed.
