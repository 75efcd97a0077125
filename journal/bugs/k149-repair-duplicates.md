# K149: a failing repair filled its target with duplicates

Found by an independent tester (a model).

**Symptom.** A 40 MB segment took 17 MB more every 20 s.

**Cause.** Each attempt stored all stripes beyond the gap again, and a replaced record keeps its space.

**Fix.** A repair stores only the chunks that it cannot read locally. The index alone would not show a corrupt one.

**Tests.** `TestRepairThatKeepsFailingStoresEachChunkOnce`.

**Cost.** One local lookup per piece. A retry still fetches those stripes.
