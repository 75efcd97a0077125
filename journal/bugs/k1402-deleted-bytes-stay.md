# K1402: deleted bytes stayed on every disk

**Found by** two testers (models). 296 to 300 of the 300 chunks of a small deleted stream stayed intact beside a large one, and a quarter
of the packets of a recording, from which ffmpeg decoded 690 of 705 audio frames. An index rebuild brought the chunks back.

**Cause.** Holes freed only whole blocks, and a file was compacted only once half of it was dead. Each deletion or restart also postponed that again.

**Fix.** Every file with a deletion is erased 8 minutes later, and a log hides its deleted records from a rebuild until then. See ../erasure.md.

**Tests.** `TestNoDeletedByteOutlastsTheDeadline`, `TestPowerLossDuringAnErasureLosesNothingAndErasesLater`, `TestRetentionCopiesNoRecordTwice`.
`TestRecordsThatExpireSoonAreNotCopied` required the unbounded postponement, and now deletes within the 8 minutes.

**Cost.** In ../erasure.md.
