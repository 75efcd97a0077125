# K120: an archive outage stopped live HLS

**Found by** an independent tester (a model): `index.m3u8` and new video-only segments got 503, although their bytes were local.

**Cause.** Two lookups in earlier bytes were required: the longest segment of 5 minutes, and a track to fill in.

**Fix.** Both use what is readable. The window itself is still required, and such a segment is not `immutable`.
Rejected: storing both results in descriptors, a format change that would not help stored streams.

**Test.** `TestLiveHLSNeedsOnlyTheBytesOfItsWindow`. **Cost:** during an outage, a node without a cached index may give a lower target duration than the others.

That cost is still open (`TestKnownIssueArchiveOutageKeepsTheTargetDuration`). It needs `survives_site_loss`, since other segments keep two copies.
A duration in each descriptor would remove it, and so would copies that stay for 5 minutes after the upload. Neither was tried: `markArchived` drops the copies in the same
write that records the upload, so the second needs a further step in the repair and in the simulator's oracle.
