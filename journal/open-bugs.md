# Open bugs

The [known issues](../README.md#known-issues) below K1600 have their records in [bugs/](bugs). Testers (models) showed most of those here on the programs of 0.4, and the others come from
its documents and code. No fix has been tried for those from K1600. A cause comes from reading the code, unless a test confirms it.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| K1601 | An MP4 has the wrong speed after a new sample rate | `track.setFormat` only adds a sample description, which Chromium ignores. | None |
| K1607 | An SRT, RTMP or MP4 output that joins after parameter sets that were sent once has no video | A `Demuxer` has only the sets since its first chunk. `live.m3u8` gives it `EarlierSets`, and the others do not. | None |
| K1608 | An odd or damaged SPS is refused | `Formats.EncodeInit` and `flv.encodeConfiguration` let a strict library parse the whole SPS, and its error ends the output. | `mp4.TestKnownIssueOneDamagedSPSCostsOnlyItsGroup`, `mp4.TestKnownIssueSPSThatEndsWithinItsVUIIsAccepted` |
| K1609 | Anamorphic video is distorted | `Formats.EncodeInit` writes no `pasp` box, and the coded size into `tkhd`. | `mp4.TestKnownIssueInitializationSegmentHasTheAspectRatio` |
| K1610 | MP4 omits AAC with a program config element | `parseADTSHeader` does not read the element, so `mp4.CheckFrame` finds no channels. | `mp4.TestKnownIssueFileKeepsAACWithAProgramConfigElement` |
| K1611 | A late reader loses such AAC | ffmpeg sends the element once, and MPEG-TS ingest does not repeat it. | `rtmp.TestKnownIssueLateReaderGetsAACWithAProgramConfigElement` |
| K1612 | MP2 audio is silently omitted | `mp4.CheckFrame` carries only AAC and Opus, and no reply names an omitted track. | `mp4.TestKnownIssueFileKeepsMP2` |
| K1613 | The RTMP output's Opus header is big-endian | `flv.encodeConfiguration` uses mediacommon's `IDHeader.Marshal`. | `rtmp.TestKnownIssueOpusHeaderIsLittleEndian` |
| K1940 | A pause of the video after an open or large GOP stalls `live.m3u8` | `pictureGroup` can repeat only the pictures since an IDR frame, up to 4 MiB. | `llhls.TestKnownIssuePauseAfterAnOpenGOPIsFilled` |
| K1625 | Adjacent clips overlap after a later burst | Only a session's [first segment](bugs/k1625-dates-after-a-burst.md) can be dated earlier. | `hls.TestKnownIssueDatesEqualChunkTimesAfterALaterBurst` |
| K1627 | `baton forward` splits URLs wrongly | `splitStreamKey` splits the decoded path and appends the query, where ffmpeg splits the text. | `rtmp.TestKnownIssueTargetURLIsSplitAsByFFmpeg` |
| K1628 | `baton forward` succeeds without delivery | `sender.sendFrames` sets `hasConnected` at `NetStream.Publish.Start`, and `explainEnd` then ignores every failure. | `forward.TestKnownIssueRunFailsIfATargetRefusesAllMedia` |
| K1630 | A calendar step shifts a spooled backlog | The spool stores only calendar times across a restart. | None |
| K1645 | A slow SRT reader gets damaged pictures | libsrt acknowledges the packets that it gives up, so `sender.hasCapacity` never blocks. | None |
| K1646 | A stalled SRT reader stays connected | `sender.handleReplies` resets its timeout at any packet. | `srt.TestKnownIssueReaderThatAcceptsNothingIsDisconnected` |
| K1654 | `--max-backlog` stays on policed QUIC | `Scheduler.compareTransports` needs a lag of 1.5 s, and does not count blocked writes. | None |
| K1655 | QUIC takes a longer route for a queue | `sampler.baseRoundTrip` keeps its minimum for 2 to 4 minutes. | `ratecontrol.TestKnownIssueLongerRouteOfAnIdleLinkIsNoQueue` |
| K1656 | A recovered modem keeps its faded rate | Nothing probes an unused path, or expires `Controller.bytesPerSecond`. | None |
| K1657 | A blocked live log blocks its stream's requests | Fencing a live log also recovers its end. | None |
| K1658 | A wrong clock cuts a node off | Peers' certificates are checked by the node's own clock. | None |
| K1659 | `drain` waits for a dead node | The plan of shard moves does not avoid unreachable nodes. | None |
| K1660 | A session that was closed as new gets `overloaded` | Otherwise [an overload would not end](bugs/k1660-closed-session-is-new.md). | None |
| K1661 | A competing resume takes over 2 s | Rival proposals preempt each other, and each retry backs off. | None |
| K1662 | A read by time is slow during handoffs | Its lookups are sequential. | None |
| K1663 | MP4 and `replay.m3u8` start late | Their index needs a scan of the whole range, which MP4 repeats for each `Range`. | None |
| K1665 | The recommended bitrate leaves a backlog | On several connections, acks come in batches. | None |
| K1666 | A corrupt chunk is repaired late | Not traced; seeds 900819882965, 900819905791, 900819918897 and 900819920278 showed it in 0.4, but not since. | None |
| K1667 | A segment with two replicas is not rolled | Not traced; seed 900819892008 showed it in 0.4, but not since. | None |
| K1668 | A resume waits for its handshake | Before the handshake, a node cannot tell a resuming client from a new one. | None |
| K1669 | SRT and RTMP readers do not move | They have no standby, and choose between the stream and its live log only when they connect. | None |
| K1671 | Live first delays readers in order | The backlog gets only the rate that live video leaves. | None |
| K1673 | TypeScript is slow on a lossy link | It uses one TCP connection. | None |
| K1674 | A stream starts late on a bad link | QUIC is tried only after TCP has fallen behind. | None |
| K1675 | A storm near the CPU limit causes refusals | [The collapse is fixed](takeover-overload.md). A peer whose replies all stop looks like one behind a one-way cut, which needs a [prompt refusal](bugs/k1731-late-refusal-beside-a-slow-peer.md). | None |
| K1676 | A region's return moves sessions | The handshakes with the returned nodes take [a tenth of the CPU time](background-pacing.md) for 3 s. | None |
| K1677 | The storm misses 1 s | Detection and two lease rounds take 0.6 s, and a starved standby [adds the rest](storm-time.md). | None |
| K1722 | No archiving while half of the sites are down | The settings that allow deletions need a majority of the sites, and [uploads use them too](bugs/k1721-missing-object-during-an-outage.md). | None |
| K2000 | A late control lane delays reads | Its pongs still arrive, so every timeout grows with the delay, and no error moves the reader. | `sim.TestKnownIssueControlLaneThatIsSecondsLateDelaysNoRead` |
| K2001 | A half-connected region acks chunks that others cannot read | Two of its sites are a write quorum, until its lanes to two other regions have stalled. | `sim.TestKnownIssueRegionWithoutDataConnectionsAcksOnlyReadableChunks` |
| K2003 | A lane fault rarely misses a limit | See [K1640](bugs/k1640-half-alive-lanes.md#tests). | None |
