# K1121: deferred corrections waited for a later correction

**Found by** an independent tester (a model), as a regression of [T5](k803-sealed-segment-keeps-a-delay.md). An encoder ran at 70% of real time for 29 s, and then at 100%.
About 70 s of its recording stayed over 5 s early, by up to 9 s, although the segment was still open.

**Cause.** The deferred corrections were added only together with a correction that came at least 30 s after their confirmation. An encoder that has recovered needs none.

**Fix.** The first chunk after those 30 s adds them. **Test.** `TestDeferredCorrectionsAreAddedWithoutALaterCorrection`.

**Cost.** A delay before a pipe that stops growing and lasts for 110 s is dated late from its start, and not only from the confirmation, until it catches up (K803).

**Limit.** [K1122](k1122-end-discards-deferred-corrections.md).
