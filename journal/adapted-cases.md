# Adapted case scripts

Independent testers (models) wrote 146 scripts that reproduce bugs on real processes. They are kept outside this repository. Release 4 changed contracts
on which some of their setups rely. [adapted-cases.patch](adapted-cases.patch) makes the adapted copies: run `patch -p1` in a copy of the scripts' directory.
`$BATON_PREVIOUS` is still a binary of 42c205a. The upgrade scripts also need `baton-3028b0d` in the same directory.

No assertion was removed or loosened. To check that the triggers still work, the adapted scripts were run on 39bfb1f, where the originals fail.
"Fails" means that the original assertion fails there.

| Script | Changed contract | Adaptation | On 39bfb1f |
|---|---|---|---|
| `handoff/distant_end_loses_to_publisher`, `handoff/isolated_node_serves_deleted_stream`, `storage/false_corruption_after_rebuild`, `storage/foreign_cluster_disk`, `storage/full_disks_block_live_streams`, `storage/unreadable_file_fails_disk` | An end or a deletion needs `epoch`, and a key reset `generation`. | The request has the current value. | Fails |
| `storage/deletion_stalls_lookups` | The same | The same | Fails |
| `storage/full_disk_index_rebuild` | The same, and chunk headers have 48 bytes. | The same. The setup requires an index above 1.5 times the reserve, instead of an under-replicated count of 0. | Fails |
| `record/k12_delayed_delete_erases_later_broadcast` | A deletion needs `epoch`. | The repeated request has it. The delayed one has none, and must now also get 400. | Fails |
| `api/concurrent_replay_is_truncated`, `api/interrupted_scan_truncates_replay` (both through `support/recordings.py`), `record/k37_lost_first_owner_dates_chunks_late` | A playlist of a stream that is not MPEG-TS gets 400. | The payloads are null packets of the same size. | Fails |
| `api/keyframe_joins_collapse` | The same | The same, for the second stream | Fails |
| `media/playlist_gets_500_at_shutdown` | A live playlist waits for three segments. | Viewers start after 7 s, not 3 s. | Fails |
| `record/k34_clip_during_backlog_is_incomplete` | A backlog of over 5 s whose age is not reported is dated at its arrival. | The `Hello` has `write_times`. | Fails |
| `durability/second_declare_lost_needs_no_flag` | `declare-lost` needs a report from every possible holder. | The first declaration must be refused, and is then forced. The second must now also exit with 1. | Fails |
| `operator/upgrade_misdates_live_broadcast` | A rolling upgrade starts from 3028b0d only. | The upgrade from 42c205a stops all nodes and adopts their directories. | Fails |
| `operator/listing_after_rollback` | The same, and there is no rollback to 42c205a. | The first upgrade is to 3028b0d, which can roll back. The second stops all nodes. | Fails if the first upgrade is to 39bfb1f too |
| `durability/k14_old_node_drops_broadcasts` | A node of 42c205a is refused. | The old nodes run 3028b0d. `k14_first_release_node_is_refused` asserts the refusal. | Does not apply |

The patch also adds these scripts:

| Script | Subject |
|---|---|
| `declaration/declare_lost_trusts_stopped_wiped_node`, `declare_lost_trusts_cut_off_wiped_node`, `declare_lost_during_upgrade` | Missing evidence refuses a declaration. |
| `declaration/declared_node_restores_corrupt_copy`, `declared_node_restores_wiped_copy` | Repair reads from a declared node. |
| `durability/k14_first_release_node_is_refused` | A node of 42c205a is refused by name, and accepts no publisher. |
| `durability/two_clocks_after_a_restart` | A node without a confirmed time refuses clients. |
| `operator/listing_after_rollback_to_release_3` | A rollback before the last node is upgraded |
| `operator/upgrade_keeps_chunk_times` | Times across a rolling upgrade |

## The setup of `full_disk_index_rebuild`

Its count sometimes stayed positive. The 648,000 chunks take 5 MiB more with the larger headers, which leaves 45 MiB free on the disk of 160 MiB, against 50 to 58 MiB on 3028b0d.
Below 56 MiB, repair adds no third copy there, so a segment that the node has missed stays under-replicated.
A disk of 192 MiB was tried first, and was wrong: its larger reserve holds the rebuild, so 39bfb1f passed.

## Scripts that need an idle host

These were measured on 32 cores at load averages of 60 to 250, and were not changed for it.

| Script | Failure under load | Control |
|---|---|---|
| `durability/failing_repair_fills_disk` | Setup: the owner replaces the paused replica before 40 MB are committed. | 7 of 8 setups failed, and 5 of 8 concurrent ones on 3028b0d. A tmpfs does not help. The assertion passed in the run whose setup succeeded. |
| `storage/deletion_stalls_lookups` | Setup: an end gets `no_quorum`. | 78 such replies in 11 setups, and 62 in 11 concurrent ones on 3028b0d |
| `storage/fence_scan_collapse` | Resumes take over 10 s. | 3028b0d failed while release 4 passed. |
| `handoff/reader_fences_live_owner` | Chunks take 8 s instead of 2 s over the emulated link. | 3 of 3 runs failed on both releases. It takes the expected 20 s at a lower load. |
| `clients/faded_modem_stalls_bond` | Setup: the script finds its own link emulator late by over 1 s. | The same on 3028b0d. With two streams instead of five, the assertion passes. |
| `api/keyframe_joins_collapse` | One run had replies of `no_quorum`. Its nodes and 3,000 viewers share four CPUs. | Not reproduced in 8 runs of each release. With four copies on those CPUs, both lose connections. |
