# K860: a short timeout ended the stream of a connected direct encoder

**Found by** a tester of [K35](k35-dead-encoder-behind-an-agent.md)'s fix (a model). With `broadcasts.timeout: 5s`, an RTMP encoder delivered nothing for
16 s, and then the rest: 60 of 120 frames were stored. 39bfb1f stores all.

**Cause.** The timeout counted from the seal of the suspension. It ends a direct session for good, although a silent encoder stays connected for 30 s.

**Fix.** The timeout of an idle direct encoder includes those 30 s, and starts again when [its close is recorded](k861-idle-direct-close-not-recorded.md).
While a peer runs an earlier release, which has neither rule, a direct encoder is not suspended. Waiting for that record without a limit was
rejected, since the node may die first.

**Tests.** `TestTimeoutSparesAConnectedDirectEncoder`, `TestIdleDirectEncoderTimesOutWithoutItsNode`, `TestIdleDirectEncoderKeepsItsSegmentDuringAnUpgrade`.

**Cost.** If the node of an idle direct encoder dies, the broadcast ends 30 s later. During an upgrade, that encoder's `interrupted` takes 30 s.
