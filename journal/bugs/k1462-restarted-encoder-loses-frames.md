# K1462: a restarted encoder lost frames in `client/frames`

**Found by** a tester (a model), in three forms.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a second configuration, a keyframe with a start code of 3 bytes was cut to 262 bytes | The configuration reset the framing to lengths, and earlier frames forbade detecting that start code | Only frames since the last configuration forbid it, in RTMP too | `TestRestartedEncoderKeepsEveryFrameInAnyFraming` |
| The old encoder's last 20 frames did not decode | New parameter sets preceded the next frame of any kind | They wait for a keyframe. RTMP still applies them at once, since a PPS may change inside a GOP. | The same, and `TestLaterConfigurationAppliesAtTheNextKeyframe` |
| The first frames of an idle screen were held until the end | The wait for the other track counted only media time | A timer of 1 s | `TestFirstFramesAreHeldForAtMostASecond` |

**Limit.** RTMP input has no such timer: a slow link would trigger it, and start the stream without its second track. **Cost:** frames are split twice while a configuration waits.
