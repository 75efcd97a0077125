# The independent promise check

## Problem

The simulator and `baton bench` share the server's codec, client and assumptions, and the simulator has no
TCP, TLS, files or processes. A promise that the code and its tests both misread would pass.

## Method

`promisecheck/` was written from the README and the user pages, by an author who wrote none of the server.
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
| `Ended`, and status 0 of the agent, cover all input | protocol, cli | `ended_covers_all_input`, `agent_succeeds` |
| End and delete take effect, and a late copy does not | http-api | `end_stops_publisher`, `deleted_bytes_are_gone`, `outdated_end_conflicts`, `conflict_has_cause`, `not_found_has_cause`, `lease_loss_has_cause` |
| A status is current | http-api | `status_covers_acks`, `state_is_current`, `segments_are_contiguous` |
| `can-erase` is safe | operations | `running_node_is_not_erasable`; a second site's disk is erased as soon as it agrees, and the audit follows |
| A key reset is final and repeatable | http-api | `reset_stops_publisher`, `key_changes_once_per_reset`, `key_never_reverts` |
| Reads by time | http-api | `clip_matches_times` |
| Events are signed, true, ordered, and arrive at least once | broadcasts | `event_is_signed`, `event_is_true`, `events_arrive_in_order`, `repeated_event_is_identical`, `event_sequence_has_no_gap`, `event_is_delivered` |
| The list of broadcasts reflects the events | broadcasts | `list_reflects_events`, `listed_broadcast_is_real`, `agent_run_is_one_broadcast` |

Promised, and not checked here:

- Syncing. SIGKILL keeps the page cache, and the disks are tmpfs. Only the simulator and the storage tests lose power.
- Corruption, full disks and clock errors.
- Everything in limits.md; retention by age or size; the archive; the times and the count of repair; membership changes.
- Token expiry and revocation, HLS, RTMP, SRT, `start=keyframe`, the health fields, and the timeout of a broadcast.
- The 2 s of an event, and a receiver that is down for an hour: this one is down for 5 s of each minute.
- The agent's individual acks. Only its exit status, and what readers and the receiver got, are recorded.

## Decisions

| Choice | Alternative | Reason |
|---|---|---|
| Install with `baton init` of the executable under test | `testkit/localcluster` | That writes today's configuration keys, and has one executable for all nodes. An upgrade needs the old release's files. |
| Bytes are a function of session and position | Keep payloads | The record needs one checksum per range, and a raw read at any offset can be verified. A run of 70 s is about 12 MB. |
| One site may lose data at any time, and only `can-erase` changes which | Wait for a count of 0 | The documents say that the count is not enough. This stays in the fault model, and makes a wrong answer cost data. |
| A thread's wait for a CPU disables the time limits | Only a timer that is 100 ms late | That was the first version. At a load average of 300 on 32 cores it saw 0 to 2 stalls per run, while the median resume rose from 0.23 s to 0.4–0.7 s and the worst to 2.9 s. The scheduler favours a thread that sleeps. |

## Results
