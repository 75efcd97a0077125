# K1612: audio was omitted silently

**Found by** a tester (a model). ffmpeg's default for MPEG-TS, MP2, gave a silent MP4 file and exit status 0.

**Cause.** MP4 carried only AAC and stereo Opus, and no output named what it left out.

**Fix.** Files [also carry](../codec-headers.md) MP2, MP3, surround Opus, AC-3 and E-AC-3. Each output [names](../../docs/outputs.md#tracks) the tracks that it omits.

**Tests.** `TestEveryOutputHasTheAudioFormatOfItsInput`, `TestFileNamesTheTracksThatItOmits`, `TestMP4KeepsMP2AndNamesAnOmittedTrack`, `TestSenderCarriesAndDeclaresOnlyDecodableAudio`.

**Cost.** A range whose audio changes to or from one of these codecs is now refused like any other change of codec.
