# K34: an `EndAt` inside a buffered chunk was accepted

**Found by** an independent tester (a model). The stream ended at an offset that the encoder had already sent bytes beyond.

**Cause.** `EndAt` was compared with the assembled offset, and not with the chunks behind a gap. `End` did not notice such a
gap.

**Fix.** `EndAt` is compared with the end of every chunk that has begun to arrive, also after a read that was in progress.
`End` after a gap gets `offset_gap`.

**Test.** Two cases of `TestJoins`. **Cost:** none.
