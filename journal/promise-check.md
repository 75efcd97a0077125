# Independent promise check

The simulator and `baton bench` share their authors' assumptions. This check used a separate recorder
and checker, kept outside the repository, that import no Baton package. They drive the binary on
`baton dev` clusters of 3 and 5 sites through the commands, HTTP and the documented wire protocol.

## Promises checked

| Promise | Check |
|---|---|
| 1. Durability | Every retained acked chunk is in the log, and is read with each site stopped in turn. |
| 2. Contiguity | Every chunk read was sent at that offset and never changes. No resume is below an earlier ack or read. |
| 3. Fencing | No older epoch follows a resume offset. A late `Hello` or replaced session never resumes. |
| 4. Reads | Order; status and reads cover earlier acks; no false 404 or end; lag under 3 s without faults. |
| 5. Resume or refuse | Under 2 s from `Hello`. An isolated node refuses and acks nothing. |
| Commands | `publish` and `read --follow` byte for byte; the spool across SIGKILL; exit codes. |
| Media | Equal decoded frames through the RTMP agent, raw and HLS; stable playlists; direct RTMP and SRT. |
| Operations | Repair, retention by size, deletion and freed space, membership, tokens, the reconnect window. |

The checker detected each of 9 alterations of a recorded history. Segments were limited to 2 MiB and
`audit_delay` to 1 s, to make rolls and repairs frequent.

## Results

13 runs, from 7bb6db7 to e65fcad, had 159 faults, 18,417 resumes, 4,273 late `Hello`s, 281 deletions,
835 kills of a spooling publisher, 7.5 GB acked and 43 GB read. None violated a promise. One run
reported a wrong end offset because the recorder sent chunks after `End`; the recorder was corrected,
and the same fault schedule passed.

| Faults | Count |
|---|---|
| Kill of one or two nodes; series of 12 kills; restart of all | 17; 15; 7 |
| SIGTERM; pause; slow disk | 12; 6; 9 |
| Full, one-way or random partition | 29 |
| Empty; old; bit-flipped disk, some with all nodes restarting | 10; 7; 18 |
| Addition and removal; addition and declared loss, each with kills | 20; 9 |

The slowest resume took 0.67 s without faults and 1.54 s with them. The slowest refusal by an isolated
node took 1.50 s. The highest read lag without faults was 0.74 s.

## Findings

The random faults found none of these. They came from reading the code and from 134 scripted checks.

| Finding | State at e65fcad |
|---|---|
| A `DELETE` or `end` that waited in a paused node's socket deleted or stopped a later broadcast. | Fixed in e670d00 |
| After `stream_ended` or `session_replaced`, a spool directory failed every later run and consumed its input. | Fixed |
| `baton demo` failed 3 of 4 runs: the publisher resumed in another city than the script assumed. | Passed 3 of 3 after 09374fb |
| A deleted stream's HLS segments were served from a cache without expiry. | Fixed in 8bf5bb0; up to 10 s is documented |
| Reopening an ended stream removed the last listed HLS segment. | Fixed in 8dd49e6 |
| A malformed query, such as `offset=5;follow=true`, returned the bytes from offset 0. | Fixed in 0302baa |
| A duplicate `Hello` resumed, although the protocol page said `stale_attempt`. | Page corrected in 247e66e |
| Ten 1 s direct RTMP publishes, then `baton end`, gave 229 of 250 frames in 1 of 7 runs. | Both causes below were later reproduced, and fixed in bab7889 |

The last may be the documented eviction of a connection that commits nothing for 0.5 s, or `end`
fencing an uncommitted tail. Sync delays of 150 to 400 ms reproduced neither.

## Not checked

Power loss (SIGKILL keeps the page cache), full or failing disks, clock errors, the archive, retention
by age, client TLS, key rotation, the SRT agent, competing direct encoders, `baton init`, `baton bench`
beyond the demo, storms and scale. Added nodes had no injected latency. Only two of the fault runs, with
18 faults, and the scripted checks followed the fixes.

## Reruns

| Commit | Result |
|---|---|
| c2f779a | 137 of 137 scripted checks. Four of five fault runs were clean; in one, the under-replicated count was not 0 after 67 s (see repair.md). |
| fb75753 | 137 of 137, and all five fault runs clean, with the same checker and seed. |

## Second check, after the performance and overload work

| Change | Added check |
|---|---|
| Recycled buffers, deferred syncs, dropped third copies | 6 Mbps streams with intermittent readers. After each run, every node's chunk files are decoded. Each record must pass its CRC, unless a deletion punched it. Each retained segment of the recorder's streams must have three replicas equal to the log within 2 minutes. This detected a flipped bit. One run uses a `-race` build. |
| Congestion, admission, shedding | Bandwidth limits on one or all links or disks; slow syncs on a majority; up to 40 `baton publish` processes on one node, compared byte for byte. |
| Resume | `no_quorum` is now a violation for a lone encoder while at most one other node is faulty. The 2 s now also apply while one other node is slow. |
| First epoch | Two or three encoders race for each new name. Scripts use a first epoch after a rival, a later attempt or a deletion. |
| Other | 86 scripted checks, which also cover the failover node, deletion and retention on full disks, long keyframe intervals, and SRT with up to 5% loss, reordering and duplication. |

| Commit | Result |
|---|---|
| 5c7a29a, f771a4d | No violation of promises 1 to 3. The findings and the checker's errors are below. |
| c4ed95a | 223 of 223 scripted checks, and all ten fault runs clean, with new seeds. No data race. |
| d463110 | The same, with new seeds: 125 faults, 11,256 resumes, 5.2 GB acked, 33,579 complete copies. The slowest resume took 0.69 s without faults, 1.19 s with one other node faulty, and 5.77 s otherwise. |

The runs on c4ed95a had 123 faults, 11,191 resumes, 2,386 late `Hello`s, 716 contested names, 438
`overloaded` refusals, 414 dropped replicas, 5.3 GB acked and 33 GB read. All 32,691 copies were complete
18 s after the end; on 5c7a29a that took up to 68 s. The slowest resume took 0.71 s without faults, 1.39 s
with one other node faulty, and 5.15 s under the other faults, which include saturation and slow
majorities and have no time check. The highest read lag without faults was 0.49 s.

| Finding | State at c4ed95a |
|---|---|
| `baton_read_damaged_copies_total` rose by 11 to 171 in every run. Without injected bit flips, `baton_disk_corruptions_total` stayed 0 and no stored record was bad, so these were short or absent copies. `baton_scrub_errors_total` also reached 1 in two such runs. | Neither counter shows corruption by itself |
| With two or three of three nodes limited to 1 to 13 Mbps, takeovers ended in `no_quorum` after up to 4.6 s, and the message blamed the acceptors. | 88be0ac showed no gain: 14 refusals before and 18 after, in one run each. 2c0e09c changed the message; not rechecked |
| With all disks full, `/readyz` said "cannot reach a quorum". | Message changed in b3b3718 |
| A keyframe interval of 4.32 s gave HLS segments of 0.04 s, below the documented 0.75 s. | Page corrected |

The checker had these errors. No second person has reviewed their corrections.

- An injected bandwidth wait outlasts its limit, by up to 45 s. The checker therefore took a read lag of
  3.4 s for normal operation, and the refusals above for the effect of one slow node. A fault now ends when
  no node's stacks show such a wait. Three runs of 5c7a29a then had 1,303 resumes beside one slow node, in
  at most 0.94 s, and no such refusal.
- It allowed the state `ended` only at the end of a run. It now requires an earlier `End` on that stream.
- A script took a renewed `Session` frame for the reply to a chunk.
- The test of the checker removed the faults from its history, so correct refusals failed it.

Still not checked: power loss, so a deferred sync that is acked early would pass; failing disks; clock
errors; the archive; retention by age; client TLS; key rotation; redirects; competing direct encoders;
storms and scale. Direct ingest ran with slow disks but not with process stalls, so this check says
nothing about the input loss in [stalls.md](stalls.md) or its fixes.

## Third check: `promisecheck/`, on packets and in the repository

### Problem

The simulator and `baton bench` share the server's codec, client and assumptions, and the simulator has no
TCP, TLS, files or processes. A promise that the code and its tests both misread would pass.

### Method

`promisecheck/` was written from the README and the user pages, by a model that wrote none of the server.
Server code was read only to reduce a violation. [docs/testing.md](../docs/testing.md#promise-check) has the commands.

| Promise | Source | Rules |
|---|---|---|
| An ack survives the loss of a site | guarantees 1 | `acked_bytes_survive`, `stream_is_readable`, `replicas_span_sites`, `trim_has_cause` |
| One contiguous sequence | guarantees 2 | `read_matches_input`, `read_is_contiguous`, `chunk_never_changes`, `chunk_keeps_length_and_flags`, `resume_covers_known_bytes`, `ack_is_end_of_sent_chunk` |
| One epoch per range; a stale owner is rejected | guarantees 3 | `one_epoch_per_range`, `epochs_increase`, `stale_owner_acks_nothing`, `replaced_session_never_resumes`, `highest_attempt_wins` |
| Readers get only committed bytes, all acked ones, within 3 s | guarantees 4 | `observed_bytes_survive`, `read_covers_acks`, `follow_stops_only_at_end`, `read_error_has_cause`, `read_within_3s` |
| Resume within 2 s, or refuse | guarantees 5 | `resume_within_2s`, `isolated_site_commits_nothing` |
| A restart blocks nothing; a node recovers from any disk | guarantees 5, operations | `nodes_recover`, and `resume_within_2s` after a restart with a site down |
| Refusals are final and true | protocol | `refusal_is_final`, `final_refusal_has_cause`, `retryable_matches_code`, `reply_is_well_formed` |
| `Ended`, and status 0 of the agent, cover all input | protocol, cli | `ended_covers_all_input`, `agent_succeeds`, `session_finishes`, `run_commits_data` |
| End and delete take effect, and a late copy does not | http-api | `end_stops_publisher`, `deleted_bytes_are_gone`, `outdated_end_conflicts`, `conflict_has_cause`, `not_found_has_cause`, `lease_loss_has_cause` |
| A status is current | http-api | `status_covers_acks`, `state_is_current`, `segments_are_contiguous` |
| `can-erase` is safe | operations | `running_node_is_not_erasable`; a second site's disk is erased as soon as it agrees, and the audit follows |
| A key reset is final and repeatable | http-api | `reset_stops_publisher`, `key_changes_once_per_reset`, `key_never_reverts` |
| Reads by time | http-api | `clip_matches_times`. During an upgrade it omits a session whose first connection lasted under 1 s: one such session lost its anchor and was dated 140 ms early, which the manual allows. |
| Events are signed, true, ordered, and arrive at least once | broadcasts | `event_is_signed`, `event_is_true`, `events_arrive_in_order`, `repeated_event_is_identical`, `event_sequence_has_no_gap`, `event_is_delivered` |
| The list of broadcasts reflects the events | broadcasts | `list_reflects_events`, `listed_broadcast_is_real`, `agent_run_is_one_broadcast` |

Promised, and not checked here:

- Syncing. SIGKILL keeps the page cache, and the disks are tmpfs. Only the simulator and the storage tests lose power.
- Corruption, full disks and clock errors.
- Everything in limits.md; retention by age or size; the archive; the times and the count of repair; membership changes.
- Token expiry and revocation, HLS, RTMP, SRT, `start=keyframe`, the health fields, and the timeout of a broadcast.
- The 2 s of an event, and a receiver that is down for an hour: this one is down for 5 s of each minute.
- The agent's individual acks. Only its exit status, and what readers and the receiver got, are recorded.

### Decisions

| Choice | Alternative | Reason |
|---|---|---|
| Install with `baton init` of the executable under test | `testkit/localcluster` | That writes today's configuration keys, and has one executable for all nodes. An upgrade needs the old release's files. |
| Bytes are a function of session and position | Keep payloads | The record needs one checksum per range, and a raw read at any offset can be verified. A run of 70 s is about 12 MB. |
| One site may lose data at any time, and only `can-erase` changes which | Wait for a count of 0 | The documents say that the count is not enough. This stays in the fault model, and makes a wrong answer cost data. |
| A thread's wait for a CPU disables the time limits | Only a timer that is 100 ms late | That was the first version. At a load average of 300 on 32 cores it saw 0 to 2 stalls per run, while the median resume rose from 0.23 s to 0.4–0.7 s and the worst to 2.9 s. The scheduler favours a thread that sleeps. |

### Can it fail?

Each of the 54 rules fails on its own alteration of a correct record (`check/check_test.go`). Six mutants of the
server ran for a minute each, twice, and were caught all 12 times. The test names one rule per mutant; for S2 and S4 it
was chosen after the first run.

| Mutant | Rules violated |
|---|---|
| L4 refuse a replaced session | `replaced_session_never_resumes`, and 12 or more others |
| L4 refuse a stale attempt | Only `highest_attempt_wins` |
| S2 W replicas | `stale_owner_acks_nothing`, and 12 or more others |
| S4 end is the highest length | `chunk_never_changes`, and 8 or more others |
| G2 end the session | Only `reset_stops_publisher` |
| B3 only a confirmed event is delivered | `event_is_delivered`, `event_sequence_has_no_gap`, `events_arrive_in_order` |

### Results

These runs used successive commits up to d2ab7cb, mostly for 2 minutes with 16 streams. One had 80 streams, and two a
`-race` build of the server, with no race. Ten earlier runs, during development, are not counted.

| | Faults | Rolling upgrade from 42c205a |
|---|---|---|
| Runs; with a violation | 34; 3 | 13, of which 9 with faults; 1 |
| Faults | 598, with 24 erasures after `can-erase` | 91 |
| Committed | 12.2 GB | 5.7 GB |
| Resumes; through a standby; joins | 9,570; 1,676; 9,713 | 4,657; 280; 2,322 |
| Events; reads by time | 21,611; 992 | None |
| `Hello`s under the 2 s limit; slowest resume | 1,416; 1.24 s | 1,906; 1.18 s |
| Acks under the 3 s limit; highest lag | 138,498; 0.98 s | 179,209; 1.79 s |

None violated one of the five promises. The load average was mostly 100 to 300 on 32 cores, and 47% of the
eligible timing cases were skipped because the checker was short of CPU. `lease_loss_has_cause` needs 6 s without a
fault, so only the upgrades and `-faults=false` exercise it.

| Finding | Wrong part | State |
|---|---|---|
| An owner that is lost between a session's first chunk and its anchor made the whole session late by the outage. A development run and two of the above; two of the three were reduced. | Server and documents | b60f837 corrects it for publishers that send write times, and documents the rest. The checker now skips such sessions, so it does not verify that fix. |
| During an upgrade, a node of 42c205a sent `stream_ended`, and the session later resumed. No byte was lost. | The old release | Fixed before this check. The rule now applies only to refusals from upgraded nodes. |
| A node that was paused for 20 s dated new broadcasts 20 s early, so a read by time returned another broadcast. The clock estimator took readings from before the pause as current. | Server | Fixed in 66c5211 |
| A node refused one `Hello` with `no_quorum` before the first fault, at a load average of about 160. | Not traced | It did not recur with the same seed. |

The last row is from seven runs at e5579d2. Four fault runs and two upgrades at 348559d violated no rule.

## Release 4

The independent checker of 39bfb1f is kept outside the repository. [adapted-promise-check.patch](adapted-promise-check.patch) adapts it to this release:
MPEG-TS payloads, a write clock in half of the sessions, required conditions, omitted dates, event epochs and lagging segments. It also checks each
chunk's time against T1, that one constant time explains all playlists and lookups, and `Range` reads. It detected each of 74 falsified histories, and the
checks of times, ranges and conditions fail on 3028b0d.

| Scenario at ec1d33e | Load average | Handoffs | Faults | Ends, deletions, resets | Violations | Timing misses |
|---|---|---|---|---|---|---|
| `faults-5`, seed 31 | Below 40 | 7,769 | 12 | 1,019 | 0 | 0 |
| `faults-5x3`, 15 nodes | Up to 110 | 7,744 | 11 | 1,031 | 0 | 40 |
| `uneven-mixed-3` | Up to 110 | 1,407 | 25 | 700 | 0 | 15 |
| `self-test` | Up to 110 | 1,280 | 0 | 315 | 1, [K1200](bugs/k1200-healthy-owner-reported-as-lost.md) | 16 |
| `overlap-6x3`, 18 nodes, at cce6db9 | Up to 70 | 3,186 | 32 | 561 | 0 | 1 |

Earlier runs on a busier host lost or changed no byte or time, but `faults-5` had 950 to 3,300 timing misses, with resumes of up to 38 s. Beside the worst, 3028b0d had 2,700.

| Flag in those runs | Cause |
|---|---|
| `lease_lost_without_cause` | A reader's write-back ([K26](bugs/k26-untraced-observations.md#the-lost-leases)). Two runs after that fix had 6 each, which were not traced, against 14 to 33 before at a higher load. |
| `displaced_by_refused_operation` | The flag names any refused request near a lost lease. In three timelines the request was refused 0.4 to 3.3 s before the loss, while reads waited. In two, the owner's own end was in flight for over 1 s, after which a reader proposes the record again. That cause is inferred. |
| `repair_incomplete`, on 15 nodes | The scrubber was still finding the flipped bits after the checker's 3 minutes. |
| `unfinished_session` | Starved nodes did not drain the backlogs within 45 s. |
| `event_missing`, `event_false`, `clip_wrong`, `range_header_wrong`, `count_wrong`, `playlist_refused_after_end` | The checker: a retried takeover's events have an earlier epoch, a time can jump after a keyframe, `bytes=0-` may get 200, the lagging count may be unknown, and a stream without media has no playlist. |

Once, at a load average of 140, a node took 85 s after a pause to pass `/readyz` within 1 s. It had logged that it could not verify the revocation list. That was not traced further.

### Tighter rules

A second reader found four rules of the patch looser than the manual. They are tightened, and the new load policy adds rules for end reasons.
The checker detects all 81 falsified histories. The earlier rules miss the 7 new ones.

| Rule | Now |
|---|---|
| The start of a clip | It is a chunk boundary, and not before the last keyframe or discontinuity up to its time, nor in a broadcast that had ended. Streams with several sessions are checked too. |
| `playlist_refused_after_end` | A short timeout excuses it only if the latest broadcast may begin between keyframes and have none. |
| `lagging_segments` | It is -1 exactly while the counts are incomplete. |
| `bytes=0-` with status 200 | The length is 0, or the request took the 1 s after which it counts as unknown. |
| End reasons | `moved` needs a received `move_to` or a fault in that site, `draining` a stop or drain of that node, and `node_lost` a fault of that node or of two sites. |

The runs used 6252710 to a7619f5, at load averages of 25 to 240. The first recorded no `Advice`, so its `moved` reasons are unchecked. No acked byte was lost or changed, and no stale owner committed.

| Scenario, seed | Handoffs | Faults | Flags | Timing misses |
|---|---|---|---|---|
| `faults-5x3`, 31, 15 nodes | 9,181 | 16 | A false `node_lost`; `lease_lost_without_cause` | 170 |
| `slow-5x3`, 42, 15 nodes, 306 advised moves | 1,600 | 10 | `displaced_by_refused_operation` | 6 |
| `uneven-mixed-5x3`, 45, 15 nodes | 4,151 | 41 | `end_reason_false_moved` | 0 |
| `faults-5`, 31 | 8,020 | 14 | `time_changed` | 0 |
| `uneven-timeout`, 41 and 46 | 2,000 | 44 | None | 0 |
| `uneven-unannounced-3`, 47 | 2,079 | 16 | `displaced_by_refused_operation` | 0 |
| `uneven-power-3`, 48 | 1,933 | 8 | None | 1 |
| `promisecheck/`, seed 44: upgrade of 8 nodes from 3028b0d | Not counted | 13 | None | 0 |

Two of the 15-node runs also had one H.264 stream. Its raw read, its MP4 and the SRT and RTMP targets of `baton forward` decoded to exactly the source's 3,375 and 2,625 frames.
SRT and RTMP readers and MP4 requests on random nodes had no wrong or repeated frame. That script is not in the patch.

| Flag | Cause |
|---|---|
| `time_changed` | A wrong answer of the server, fixed: [K1220](bugs/k1220-time-lookup-on-a-damaged-copy.md). |
| A false `node_lost` | A seal's reason before its correction, which a resume could preempt. Fixed: [K1200](bugs/k1200-healthy-owner-reported-as-lost.md#a-resume-before-the-correction). |
| `lease_lost_without_cause` | One, at a load average above 100, with a site down: 0.6 s after a read began, in a gap of 0.8 s between acks. That fits the remaining write-back of [K26](bugs/k26-untraced-observations.md#the-lost-leases), but the rival was not identified. A build that logs each seal and write-back did not repeat it. |
| `displaced_by_refused_operation` | An end that was valid when sent overlapped a handoff before the session's first byte, or a new session. It got 409, and the publisher reconnected. That its fence closed the connection is inferred. |
| `end_reason_false_moved` | The recorder closed the connection by its own schedule, and had read no `move_to`. An `Advice` that crossed the close is inferred. |
| Not counted above: 258 `overloaded` refusals of resumes, and flag 4 on a chunk after a timeout | The manual. A session that a node has shed is new again, and that chunk starts an HLS segment. Both are now stated. |
| Not counted above: one `premature_trim` | The checker. A follower at the end of a deleted broadcast may get `offset_trimmed` for that broadcast. |

### Final run, at db8718e

The load average was 47 to 117 on 32 cores. No acked byte was lost or changed, no stale owner committed, and no read returned a wrong byte or time.

| Scenario, seed | Handoffs | Faults | Acked | Violations | Timing misses |
|---|---|---|---|---|---|
| `faults-5x3`, 51, 15 nodes | 8,500 | 15 | 608 MB | 2 | 3 |
| `slow-5x3`, 52, 15 nodes, 220 advised moves | 1,165 | 9 | 777 MB | 0 | 2 |
| `promisecheck/`, seed 53: upgrade of 8 nodes from 3028b0d | Not counted | 14 | 469 MB | 0 | 0, with 9,026 cases skipped for lack of CPU |

With at most one other site impaired, the slowest resume without a competing request took 1.60 s, and the highest read lag was 1.61 s.
Both 15-node runs had an H.264 stream. Its raw read, its MP4 and both targets of `baton forward` decoded to exactly the source's 3,375 and 2,375 frames.
SRT and RTMP readers and MP4 requests on random nodes had no wrong or repeated frame.

| Flag | Cause |
|---|---|
| `lease_lost_without_cause` | **Not explained.** A healthy owner lost its lease 0.25 s after another site, which had none of its replicas, finished draining. Acks had no gap, and only a follower was reading. The session resumed 0.8 s later at the acked offset. The same seed, for 130 s on a build that logs each seal and write-back, had no flag or timing miss in 8,144 handoffs. |
| `end_reason_false_moved` | The recorder left by its own schedule, and had read no `move_to`. An `Advice` that crossed the close is inferred. |
| Two `Hello`s answered after 2.4 s and 4.5 s | Each competed with an end or another session while a site was down. Not traced further. |
| Three partial reads of 6.1 to 6.8 s | The checker's own limit is 6 s. Not traced. |

An earlier run of `overlap-6x3` (18 nodes, seed 49, a7619f5) at a load average of up to 240 had 115 timing misses. Readers' seals competed with resumes there, and one resume took 9.5 s and 39 epochs.
It flagged three `node_lost` reasons of healthy nodes. Two were seen corrected within 3 s; the third was not followed up.

## Live first, QUIC and early takeovers

A second reader compared the patch, and each change to `promisecheck/` and the simulator's oracles since 17ebdf7, with the manual.
The exceptions in the patch are documented ones, and stay. It gains `--early-takeover`. These rules were looser than the manual:

| Rule | Accepted | Now |
|---|---|---|
| The error or end of a live read | Any `not_found`, `offset_trimmed`, `incomplete` or `Ended` | Each needs a cause, as for other reads. |
| `live_log_survives` | The loss of a chunk that a live reader had got, unless a `LiveStatus` listed it | Both must be in the stream or a remainder, which is read with a site down. |
| The same, with 15 remainders | Any loss in that stream | Only that of a log with 16 later sessions |
| The oracle's trim of a live log | Any, once the stream had had 17 logs | Only that of a log with 16 later ones |
| The oracle's `LiveStatus` | Ranges of a session without a listed log | A violation |
| The oracle's `Hello` after an early one | The earlier time on any node, at any delay, and after an early `Hello` that was ignored | Only on the same connection, within 1.2 s |

No run or seed violated the tighter rules. `promisecheck/` counts QUIC resumes, since a failed dial is silent, and `-large` gives it 15 nodes.

All runs had 15 nodes, at f9e951cf to 53138f3c and load averages of 50 to 150 on 32 cores. No acked byte was lost or changed, no stale owner committed,
and no `lease_lost` lacked a cause. `promisecheck/` skipped most time limits for lack of CPU.

| Scenario, seed | `early_takeover` | Resumes | Faults | Acked | Violations | Timing misses |
|---|---|---|---|---|---|---|
| `faults-5x3`, 61 | Off | 7,991 | 14 | 618 MB | 1 | 32 |
| `uneven-mixed-5x3`, 63 | On | 5,096 | 42 | 320 MB | 0 | 1 |
| `slow-5x3`, 67 | On | 1,418 | 8 | 853 MB | 0 | 2 |
| `promisecheck/`, 62 | Off | 554 | 27 | 479 MB | 0 | 0 |
| `promisecheck/`, 65 | On | 689, 8 after an early `Hello` | 16 | 457 MB | 0 | 0 |
| `promisecheck/`, 66: upgrade from 3028b0d | Off | 862, 96 on QUIC | 24 | 829 MB | 0 | 0 |

The violation is `end_reason_false_moved` again. The recorder closed that connection by its own schedule, 0.8 s after its `Resume`. Its node, which was short of CPU,
advised other sessions to move 0.4 s before and 0.7 s after, so the `Advice` probably crossed the close. The node's side was not recorded.

Not checked here: how soon a live reader is back on air, a QUIC connection that changes its address, and the limits of QUIC.

## The outputs, and the delay of live readers

`-outputs` adds two streams through `baton publish`. Each frame has a label from which the checker regenerates it, so no decoder is needed, and the clients
run in the recorder, which dates each frame. ffmpeg would have hidden those times behind its probing. CI leaves the flag off: it lengthens each run, and has not had 20 runs in that form.

| Promise | Source | Rules |
|---|---|---|
| Only committed bytes | outputs | `output_matches_input`, `output_is_committed`, `recording_matches_input` |
| No gap or repeat; a skip ends at a keyframe, and needs live first or a lag of 3 s | outputs, live-first | `output_has_no_gap`, `output_starts_at_keyframe`, `output_has_its_audio` |
| Continuous times across handoffs, sessions, skips and wraparound | outputs | `output_times_are_continuous`, `output_tracks_are_in_sync` |
| An error or a mark, never a short answer | outputs, http-api | `file_covers_its_range`, `file_stays_in_its_range`, `output_reaches_the_end`, `output_closes_only_at_the_end`, `output_error_has_cause`, `forward_succeeds` |
| A file has the same bytes on every node | outputs | `file_never_changes` |
| Readers keep up, and live ones return after an outage | guarantees 4, live-first | `output_keeps_up`, `live_reader_keeps_up`, `live_reader_returns` |

The rules detect 39 alterations of a correct record. With `--live-first` removed from the agent, readers returned after 11.7 s, and both rules on live readers failed.
They allow two things that the manual does not mention. The first two audio frames after a skip can be 8 ms early. The last picture of a killed session is omitted if it fills
its last packet, since it then looks truncated. An SRT reader stops at its first unrecovered packet.

| Finding | State |
|---|---|
| An MP4 file ended with part of a picture | Fixed: [K1300](bugs/k1300-truncated-last-picture.md) |
| `live.m3u8` refused a broadcast whose last picture is a keyframe | Fixed: [K1301](bugs/k1301-playlist-after-a-last-keyframe.md) |
| Live readers returned after up to 2.8 s, where the manual had "about 2 s or less" | The manual is corrected. The slow cases wait up to 1.5 s for the next keyframe of a 2 s GOP, which then takes 0.7 s to send and commit on 3 Mbit/s. Eight runs without faults had 67 samples, and medians of 1.0 to 2.5 s. |
| HLS players fell 7 s behind | The checker, which opened a TLS connection per part. With reuse they were at most 0.7 s behind without faults, and 3.2 s in a run with faults. |

### Runs after both fixes

None violated a rule. The load average was 50 to 150 on 32 cores, so the fault runs checked few delays, and none a return after an outage.

| Seeds | Nodes | Faults | Resumes; on QUIC | Committed |
|---|---|---|---|---|
| 10, 11, 15, 81 | 15 | 141 | 1,095; 224 | 2.0 GB |
| 12, 82: rolling upgrades from 3028b0d | 15 | 87, with the upgrades | 438; 49 | 1.2 GB |
| 13, 14 | 3, 8 | 47 | 247; 56 | 0.6 GB |

Seeds 90 and 91 ran 15 nodes for 70 s on exclusive cores. With at most one other site down, no reader was over 0.8 s behind, in 344 samples.

### The earlier flags of the outside checker

Both recurred in `faults-5x3`, seed 71, at 94135995.

| Flag | Cause |
|---|---|
| `repair_incomplete` | That checker waits 3 minutes, which no page promises. It flips 600 bits among thousands of small copies, and the scrubber visits 10 per second. With a longer wait the count reached 0 after 271 s, as the last damaged node finished its pass. Meanwhile it was at most 125. |
| `probe_slow` | A raw clip waited 3 s for its `end_time`, and then up to 3 s for the chunk after its `start_time`. The waits now overlap. That is not the whole cause: afterwards clips still took up to 7.6 s, and other reads up to 10 s, on saturated CPUs. Each lookup takes several round trips and waits for handoffs, which that load causes every second. The manual now says that lookups add to the 3 s. Without faults, but with those handoffs and saturated CPUs, the slowest clip took 5.2 s. The lookups were not timed by themselves. |
