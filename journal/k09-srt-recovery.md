# K9: SRT input lost packets that its caller still had (partly open)

**Found by** a model that compared media-ingest.md with the manual.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| A packet that was not resent within the latency | The receiver gave up after 1 s, although it had told libsrt to keep every packet | It waits 10 s, [and paces its requests](k330-srt-congestion-collapse.md) | `TestLibsrtDeliversAPacketThatMissesTheLatency` |
| The last packets, with `linger` | No later packet shows that gap. libsrt's own timer is off if the receiver announces `PERIODICNAK`, and every acknowledgement restarts it. | The flag is clear, and an unchanged acknowledgement is mostly replaced by a keepalive | `TestLibsrtResendsItsLastPackets` |

media-ingest.md was wrong that the last packets cannot be recovered. A loss report for a packet that may not exist was rejected, because
libsrt closes the connection for it. So was an unlimited wait: a caller that discards packets regardless would stall forever.

**Cost.** Such a caller's stream is delayed by 10 s at each loss, not 1 s. After about 0.5 s without an acknowledgement, libsrt resends
everything in flight. gosrt refuses both flags, and is unchanged.

**No fix is possible** for a caller that closes before its packets are acknowledged, as ffmpeg does without `linger`. They never arrive,
nobody can resend them, and the shutdown packet has no sequence number. `TestKnownIssueCallerWithoutLingerDeliversItsLastPackets` shows it.
`TestCallerThatClosesEarlyLosesOnlyUndeliveredPackets` shows that every byte before them is stored.

The agent exited with 0 after gaps that it had reported. It now exits with 1 and their total: `TestLostSRTPacketsAreAnErrorWithTheirCount`.
