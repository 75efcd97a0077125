# K840: `declare-lost` advised deleting an intact broadcast

**Found by** an independent tester (a model) who reviewed the fix of [K732](k732-unrecoverable-segment.md), on real processes in 2 of 2 runs.

**Symptom.** The command named an unrecoverable stream, and the operator deleted it. Its encoder then published under that name again,
and the repeated command advised deleting the new broadcast too.

**Cause.** The name comes from the last scan, which can be minutes old. It was dropped only while the record was marked as deleted.

**Fix.** The scan also reports the segment's end, and the name is dropped once the stream starts at or above it. That covers retention too.

**Test.** `TestDeclarationNamesAnUnrecoverableStreamUntilItsDeletion`. **Cost.** None.
