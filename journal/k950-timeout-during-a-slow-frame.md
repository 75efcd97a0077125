# K950: the timeout ends the stream of an RTMP encoder whose frame is still arriving (open)

**Found by** a tester of [K860](k860-timeout-ends-a-connected-encoder.md)'s fix (a model). With `broadcasts.timeout: 5s`, one message of a direct RTMP encoder
took 46 s, with bytes in every second: 60 of 120 frames were stored, in 2 of 2 runs. All are stored if it takes 20 s, and by 39bfb1f and ac7d09a.

**Cause.** `getReconnectWindow` assumes that an encoder without a chunk is disconnected after 30 s, but each byte of a media message restarts those 30 s.
The stream ends 36 s plus the timeout after the last chunk, which is 156 s by default.

**No fix was tried.** The coordinator would have to ask the encoder's node whether the session exists. Counting a partial frame as input would instead omit the
`interrupted` of a stream without video.

**Test.** `TestKnownIssueTimeoutEndsADirectEncoderDuringASlowFrame`.
