# K1608: an odd or damaged SPS ended the outputs

**Found by** testers (models). One damaged SPS ended `baton forward` and RTMP readers, and made every MP4 range with it a 400. So did a truncated VUI, and H.265 with a sub-layer level.

**Cause.** `Formats.EncodeInit` and `flv.encodeConfiguration` let a library parse the whole set, and returned its error.

**Fix.** [One parser reads only the needed fields](../codec-headers.md). An invalid set is replaced by the previous one. Without one, MP4 and RTMP start at the next valid keyframe.

**Tests.** `TestEveryOutputHasTheVideoFormatOfItsInput`, `TestUnreadableSPSCostsAtMostItsGroup`, `TestNoDamageToAParameterSetEndsAnOutput`, `FuzzSPS`.

**Cost.** Each SPS is parsed once more.
