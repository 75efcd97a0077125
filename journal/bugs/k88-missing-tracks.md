# K88: connections with and without a track gave an unplayable replay

**Found by** an independent tester (a model): both players failed at 0 s after an audio-only first connection, and hls.js stalled after two connections without audio.

**Cause.** A picture was taken only from the segment's own timeline, and the audio format only from the adjacent ones.

**Fix.** `findReference` searches the broadcast: its own timeline, and then up to 64 later and 64 earlier ones.

**Test.** `TestEverySegmentOfABroadcastHasItsTracks`. **Cost:** a segment with one track reads up to two segments of each such timeline. Their summaries are cached.
