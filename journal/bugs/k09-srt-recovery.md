# K9: SRT input lost packets that its caller still had

**Found by** a model that compared media-ingest.md with the manual.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| A packet that was not resent within the latency | The receiver gave up after 1 s, although it had told libsrt to keep every packet | It waits 10 s, [and paces its requests](k330-srt-congestion-collapse.md) | `TestLibsrtDeliversAPacketThatMissesTheLatency` |
| The last packets, with `linger` | No later packet shows that gap. libsrt's own timer is off if the receiver announces `PERIODICNAK`, and every acknowledgement restarts it. | The flag is clear, and an unchanged acknowledgement is mostly replaced by a keepalive | `TestLibsrtResendsItsLastPackets` |

media-ingest.md was wrong that the last packets cannot be recovered. A loss report for a packet that may not exist was rejected, because
libsrt closes the connection for it. So was an unlimited wait: a caller that discards packets regardless would stall forever.

**Cost.** Such a caller's stream is delayed by 10 s at each loss, not 1 s. After about 0.5 s without an acknowledgement, libsrt resends
everything in flight. gosrt refuses both flags, and is unchanged.

## A slow link (fixed)

A gap expired 10 s after it appeared, even while the caller was resending older packets and so still had all later ones. A link that was below the
bitrate for a while lost them. The timeout now restarts whenever the oldest missing packet arrives. A caller that has discarded that packet restarts nothing.

Intact frames of a 1.1 Mbps file through the agent, in single runs over a relay with a queue of 0.3 s:

| Link | Caller | Frames | Before | After |
|---|---|---|---|---|
| 0.6 Mbps for 45 s, otherwise 3 Mbps | ffmpeg, `linger=60` | 2,700 | 1,924 | 2,700 |
| The same | GStreamer | 2,700 | 1,655 | 2,700 |
| 0.9 Mbps | ffmpeg, `linger=60` | 2,700 | 1,799 | 2,700 |
| 0.9 Mbps | ffmpeg, `linger=5`, which closes before its backlog has arrived | 2,700 | 1,786 | 1,928 |

At 12 times real time on 3 Mbps, which fills libsrt's send buffer, the agent stored 2,109 of 5,400 frames before, and all after.

**Tests.** `TestLinkBelowTheBitrateLosesNoPacketThatItsCallerResends`, `TestOnlyTheRecoveryOfTheOldestPacketExtendsTheRecoveryTimeout`.

**Cost.** On a link that stays below the bitrate, the delay grows up to the caller's send buffer (8,192 packets in libsrt) and not to 10 s. The caller then blocks,
and a live encoder drops frames itself, as over RTMP. Packets that have waited for 1 s count as a backlog, for dates and for [K11](k11-connected-encoder.md).

## The last packets (a limit)

**No fix is possible** for a caller that closes before its packets are acknowledged, as ffmpeg does without `linger`. They never arrive,
nobody can resend them, and the shutdown packet has no sequence number. [guarantees.md](../../docs/guarantees.md#direct-input) states that limit.
`TestCallerThatClosesEarlyLosesOnlyUndeliveredPackets` shows that every byte before them is stored.

That loss was silent. The agent and the node now warn if the shutdown packet precedes the acknowledgement of a packet that has arrived, which proves that the caller did
not wait: `TestCallerThatClosesBeforeTheLastAckIsReported`. The exit status stays 0, because ffmpeg without `linger` often loses nothing on loopback, and the released manuals use it.
If a link drops every packet from some point on, and then passes the shutdown packet, the receiver sees what a complete input shows. Only the encoder can report that.

The agent exited with 0 after gaps that it had reported. It now exits with 1 and their total: `TestLostSRTPacketsAreAnErrorWithTheirCount`.
