# K1629: the example backend previewed another broadcast

**Found by** a tester (a model). After a delayed `broadcast.started`, the preview had the video of the next broadcast.

**Cause.** `transcodePreview` read from the latest keyframe, and ignored the event's broadcast.

**Fix.** It lists the broadcast after the reader's first byte. If it has ended, it converts the recording by offset. Listing first would leave a race with the next start.

**Test.** `TestExampleBackendPreviewsTheBroadcastOfADelayedEvent`. **Cost.** One listing per preview.
