# K1614: `PART-TARGET` changed

**Found by** a tester (a model). After three dropped pictures it went from 0.21 to 0.267 and back, and 30 parts were below 85% of it.

**Cause.** The target was the longest listed part, and a part ended only at a picture.

**Fix.** A part ends at the first picture after 195 ms, or else at 210 ms. See [the design](../live-playlist-from-the-log.md).

**Test.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification`.

**Cost.** Below 5 frames per second, a player loads more parts than pictures.
