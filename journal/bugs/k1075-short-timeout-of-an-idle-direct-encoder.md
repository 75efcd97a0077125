# K1075: a short timeout discarded the input of an idle direct encoder whose node was paused

**Found by** a tester of [K1002](k1002-short-timeout-discards-direct-input.md)'s fix (a model). With `broadcasts.timeout: 2s`, RTMP encoders sent no frame for 24 s. Their node was then
paused for 17 s, while they sent the rest: 40 of 120 frames were stored, in 6 of 6 streams. All were stored if the pause began after 8 s.

**Cause.** An idle connection has no lease, so it never ends with `node_lost`, and K1002's minimum did not apply. Of its 30 s, only 10 s remain when a
[renewal](k950-timeout-during-a-slow-frame.md) is due. A timeout below 10 s thus waited for less than 20 s.

**Fix.** The minimum of 20 s also applies to an idle connection.

**Test.** `TestShortTimeoutAwaitsOnlyASilentNodeOfADirectEncoder/pause_before_a_renewal`. The tester's script then stored every frame.

**Cost.** With a timeout below 20 s, the broadcast of an idle encoder ends up to 20 s later if its node crashes or its close is not recorded.
