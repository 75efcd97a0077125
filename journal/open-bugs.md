# Open bugs

The [known issues](../README.md#known-issues) below K1600 have their records in [bugs/](bugs). Testers (models) showed most of those here on the programs of 0.4, and the others come from
its documents and code. No fix has been tried for those from K1600. A cause comes from reading the code, unless a test confirms it.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| K1601 | An MP4 has the wrong speed after a new sample rate | `track.setFormat` only adds a sample description, which Chromium ignores. [No other form](normalized-frames.md#a-new-sample-rate-in-mp4) that was tried plays right. | `mp4.TestKnownIssueAudioHasOneSampleRate` |
| K1607 | A conversion on the client lacks parameter sets that were sent once | Only a node has the index that finds them, and that lacks live logs. | `mp4.TestKnownIssueClientFindsParameterSetsBeforeItsRange` |
| K1611 | A late reader loses AAC with a program config element | ffmpeg sends the element once, only direct ingest repeats it, and [only a node searches for it](bugs/k1611-late-reader-of-surround-aac.md). | `media.TestKnownIssueClientThatJoinsAPipeLateHasAACWithAProgramConfigElement` |
| K2066 | `live.m3u8` drops single frames of audio with constant jitter | `AudioGrid` [can have no hysteresis](bugs/k2066-grid-moves-with-constant-jitter.md). | `demux.TestKnownIssueAudioGridDropsNoFrameOfAudioWithJitter` |
| K2068 | Two fields become two samples | The picture scanner takes each field for a picture, where 0.4 took the PES packet. `isRepeatedBy` takes times under 2 ms apart for equal. | None |
| K1940 | A pause of the video after an open or large GOP stalls `live.m3u8` | `pictureGroup` can repeat only the pictures since an IDR frame, up to 4 MiB. | `llhls.TestKnownIssuePauseAfterAnOpenGOPIsFilled` |
| K2074 | Players show the picture after a pause early, with B-frames | It is decoded before a burst and presented after it, so a decoder emits the pictures out of order. | `llhls.TestKnownIssueBurstFollowsEachEarlierPicture` |
| K1625 | Adjacent clips overlap after a later burst | Only a session's [first segment](bugs/k1625-dates-after-a-burst.md) can be dated earlier. | `hls.TestKnownIssueDatesEqualChunkTimesAfterALaterBurst` |
| K1630 | A calendar step at a reboot shifts a spooled backlog | [No other clock spans a reboot](bugs/k1630-calendar-step-before-a-restart.md). | `spool.TestKnownIssueCalendarStepAtARebootChangesNoTime` |
| K1920 | SRT on a slow link with a short queue loses some packets | [The queue overflows before it shows a delay](bugs/k1920-srt-on-a-short-queue.md). | `srt.TestKnownIssueSlowLinkWithAShortQueueLosesNoPacket` |
| K2062 | SRT can skip once at its start on a long path | [The window starts at 4 packets](bugs/k2062-srt-skips-at-its-start.md). | `srt.TestKnownIssueFastStreamStartsWithoutASkipOnALongPath` |
| K1658 | A wrong clock cuts a node off | Peers' certificates are checked by the node's own clock. | None |
| K1660 | A session that was closed as new gets `overloaded` | Otherwise [an overload would not end](bugs/k1660-closed-session-is-new.md). | None |
| K1662 | A read by time is slow during handoffs | Its lookups are sequential. | None |
| K1663 | MP4 and `replay.m3u8` start late | Their index needs a scan of the whole range, which MP4 repeats for each `Range`. | None |
| K1665 | The recommended bitrate leaves a backlog | [A link that queues each connection by itself](bugs/k1665-flow-queues.md) gets many, and acks come in batches. | `uplink.TestKnownIssueFullLinkWithFlowQueuesGetsFewConnections` |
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
| K2026 | A lossy link causes refusals beside a dead site | `laneTimeout` covers two retransmissions, and a third takes TCP 1.4 s. A tester (a model) saw 11 refusals in 510 sessions, and none before [K1640](bugs/k1640-half-alive-lanes.md). | `sim.TestKnownIssueBriefStallOfTheLastLaneRefusesNoSession` |
