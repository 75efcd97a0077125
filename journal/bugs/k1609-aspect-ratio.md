# K1609: anamorphic video was distorted

**Found by** testers (models). Chromium showed 720x576 at 64:45 in `live.m3u8` as 5:4.

**Cause.** The header had no `pasp` box, and the coded size in `tkhd`. Media Source takes the shape from there.

**Fix.** [Both follow the SPS](../codec-headers.md), in files too.

**Test.** `TestEveryOutputHasTheVideoFormatOfItsInput` compares them with ffmpeg's.

**Cost.** None.
