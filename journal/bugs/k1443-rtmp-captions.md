# K1443: RTMP captions and cue points were discarded (fixed)

**Found by** a tester (a model). `onTextData`, `onCaption`, `onCaptionInfo` and `onCuePoint` got a warning, and were in no output.

**Cause.** MPEG-TS has no mapping for AMF0 messages, so the remuxer ignored them.

**Fix.** Each message is stored unchanged in a `PRIV` frame of a timed ID3 tag, which is how HLS carries metadata. The PMT lists that PID from the first message on, so other streams keep their bytes.
On a real cluster, ffmpeg 5.1 and 9 decoded every frame of such a stream from the raw read, the replay playlist and MP4, and the new PMT caused no discontinuity. No browser was tried.

**Limits.** No output converts the messages to subtitles, and those that remux omit them, as any data track. A message above 60 KiB, or beside 16 tracks, is dropped with a warning.

**Test.** `TestCaptionsAndCuePointsAreStoredAsTimedMetadata`. `TestDamagedTagCostsOnlyItselfAndIsReported` asserted the loss, and now covers an oversized message.
