# Journal

One file per design decision: the problem, the options with their measurements, and the attempts that failed. A file describes the
code and the figures of its time. [The manual](../README.md#documentation) describes the current release.

[bugs/](bugs) has the cause, the fix and the test of each numbered bug: K20 is in `bugs/k20-*.md`.
[Known issues](../README.md#known-issues) lists those that are open, and [one table](open-bugs.md) has the causes of those from K1600. Every tester and reviewer in these files is a model.

To learn why the design is as it is, start with [the two layers](two-layers.md), [the standby](standby.md), [the link budgets](flow.md)
and [where a storm's time goes](storm-time.md).

## Ownership and takeover

- [Two layers, not a Raft group per stream or a central lease table](two-layers.md)
- [Two copies or three](copy-count.md)
- [Omitting the third copy](third-copy.md)
- [The commit interval](commit-interval.md)
- [Contention on a register](register-contention.md)
- [Register reads outside events](register-reads.md)
- [Bounding a replica's fences](fence-generations.md)
- [Who closes a segment whose owner died](lease-expiry.md)
- [Restart witness](restart-witness.md)
- [Answers that stay true](final-answers.md)
- [A standby and two failure detectors](standby.md)
- [Standbys chosen by delay and share](standby-cost.md)
- [A region's silence is reported after one tick](region-silence.md)
- [When a direct connection takes over](direct-takeover.md)
- [Tails in a storm, without a change of rule S4](inline-tails.md)
- [Copying a large recovery tail](large-tails.md)
- [The tail of a takeover in a storm](rebuilt-tails.md)
- [Takeovers under overload](takeover-overload.md)
- [The resend after a handoff](handoff-resend.md)
- [Redirects of new sessions](redirects.md)
- [The cost of a start, and of a small stream](cheap-starts.md)
- [Timeouts after a stall](stalls.md)

## Load control and the peer network

- [One budget per link](flow.md)
- [One lateness signal](lateness.md)
- [The load control of e548b14, on the fixes that followed it](load-control-port.md)
- [Counting control loops, constants and lines](control-loops.md)
- [Admitting expensive work](admission.md)
- [Pacing reads and repair](bulk-pacing.md)
- [One pacer for a node's uplink](uplink-pacing.md)
- [A longer route is no queue](longer-routes.md)
- [Getting streams off a slow server](slow-servers.md)
- [Moves that caused further moves](move-cascades.md)
- [Lateness that passes, and starved hosts](passing-lateness.md)
- [Peer transport](transport.md)
- [Peer links under loss](peer-links.md)
- [What a recovery costs](background-pacing.md)
- [Frames behind BBR's round-trip probe](bbr-probe.md)
- [Sealed records between nodes](sealed-records.md)
- [The boot of 600 nodes, and the redials after an outage](boot-time.md)

## CPU, memory and disk

- [CPU per stream](cpu.md)
- [A queue in place of the loop's mutex](event-queue.md)
- [CPU delay is no queue](scheduling-delay.md)
- [The streams that stay in a storm](hedges-and-rolls.md)
- [One tick for reads, flushes and writes](ticks.md)
- [Pooled payloads](payload-buffers.md)
- [Garbage collection](garbage-collection.md)
- [Memory over time](memory.md)
- [Storage layout](storage-layout.md)
- [Buffered or direct I/O](buffered-or-direct-io.md)
- [Commits get the disk first](disk-priority.md)
- [Disk writes under retention](write-amplification.md)
- [Diagnostics never block](log-queue.md)
- [Erasing deleted bytes](erasure.md)

## Clients and encoders

- [Uplink: several connections per session](uplink.md)
- [QUIC: the transport and its rate controller](quic.md)
- [QUIC only on the paths that need it](quic-selection.md)
- [The backlog of an outage on a narrow uplink](narrow-uplinks.md)
- [The recommended bitrate](recommended-bitrate.md)
- [Live first](live-first.md)
- [Spool damage and group commit](spool.md)
- [Publishers of encoded frames](frame-publishers.md)
- [RTMP, SRT and MPEG-TS input](media-ingest.md)
- [What real encoders send over RTMP and SRT](encoder-compatibility.md)
- [The default spool](default-spool.md)
- [Remainders of direct input](direct-remainder.md)
- [A browser that loses no encoded frame](browser-publisher-losses.md)

## Reads and outputs

- [Read path](read-path.md)
- [The first second of a live reader](reader-start.md)
- [Readers across a handoff](reader-handoff.md)
- [Cold reads](cold-reads.md)
- [Sealed segments of a blocked stream](blocked-reads.md)
- [Byte ranges of `/data`](byte-ranges.md)
- [Reads by time, and stream health](reads-by-time.md)
- [A chunk's time is its receipt, and never changes](chunk-times.md)
- [Broadcasts and events](broadcasts.md)
- [HLS as a function of the log](hls.md)
- [Segments at which a player can start](hls-segments.md)
- [Replay playlists of long recordings](hls-replay.md)
- [Chromium's own player: discontinuities and early joins](hls-native-player.md)
- [Low-Latency HLS](low-latency-hls.md)
- [`live.m3u8` as a function of the log](live-playlist-from-the-log.md)
- [One demultiplexer for all outputs](output-frames.md)
- [Times and gaps are normalized once](normalized-frames.md)
- [Sending SRT and RTMP](output-senders.md)
- [A congestion window for the SRT sender](srt-congestion.md)
- [Codec headers in the outputs](codec-headers.md)
- [MP4 files in bounded memory](mp4-files.md)
- [The status page](status-page.md)
- [Budgets of the outputs](output-budgets.md)
- [Viewer URLs](viewer-urls.md)

## Membership, repair and retention

- [Membership changes](membership.md)
- [A new cluster with absent nodes](absent-initial-nodes.md)
- [Acceptor catch-up](catch-up.md)
- [`declare-lost` fails closed](declaration-evidence.md)
- [Segments without a copy, and reading from a declared node](salvage.md)
- [Repair, deletion and archiving](repair.md)
- [History: scans, the copy count and time](history.md)
- [Verifying an upload without downloading it](archive-verification.md)
- [Assumptions about the S3 client, the page cache and cgroups](archive-replies-and-caches.md)
- [An override that names its obstacles](declaration-obstacles.md)

## Operations and releases

- [Tokens, revocation and certificates](credentials.md)
- [Stream keys](stream-keys.md)
- [One configuration for the fleet](fleet-configuration.md)
- [Packages and playbooks](packaging.md)
- [Playbooks under interruptions and lost hosts](playbook-faults.md)
- [One upgrade path, and a minimum release](release-gate.md)
- [Withdrawn work: QUIC and the load rewrite](withdrawn-work.md)

## Testing

- [The simulator: what it checks, and what it found](simulator.md)
- [A model that fails as the machines do](load-model.md)
- [Protocol models of the later takeover and membership rules](protocol-models-of-later-rules.md)
- [Independent promise check](promise-check.md)
- [Review of replaced tests and of the code outside the simulator](independent-review.md)
- [Two tests that depended on their seed](seed-sensitivity.md)
- [The benchmark harness](benchmark-harness.md)
- [Slowing a node's CPU in `baton bench`](slow-cpu.md)
- [Local clusters](local-clusters.md)
- [Adapted case scripts](adapted-cases.md)

## Measurements

- [Where a storm's time goes](storm-time.md)
- [Two faults at once](combined-faults.md)
- [The regional storm](storm.md)
- [What held the slowest handoffs](handoff-traces.md)
- [Runs on separate machines](real-machines.md)
- [The baseline](baseline.md)
- [Figures of the first release](first-release-figures.md)
- [Figures from before release 0.4](earlier-figures.md)
- [Earlier quick comparisons](quick-comparisons.md)

## Replaced designs

- [An early Hello instead of a successor segment](early-takeover.md)
- [Overload and congestion](overload.md)
- [The encoder's reconnect path](reconnect-path.md)
- [The encoder's failure timeout](encoder-failure-timeout.md)

## Bugs without an ID

- [`Close` returned nil for a spool that could not resume](close-after-data-loss.md)
- [Continuity counters jumped where Baton joined packets](continuity-counters.md)
- [Health checks filled the log](health-checks-in-the-log.md)
- [A playlist listed segments that were not MPEG-TS](hls-other-formats.md)
- [A listing got a false `no_quorum` during a membership change](listing-during-map-change.md)
- [libsrt 1.4.1 was taken for gosrt](srt-caller-detection.md)
