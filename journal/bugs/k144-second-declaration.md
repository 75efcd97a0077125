# K144: a second declaration needed no flag

**Found by** an independent tester (a model). Both holders of a two-copy segment were declared lost 15 s apart, without `--accept-data-loss`.

**Cause.** A lost node counted as replaced once it was in no shard's group. Shards move in seconds, and segments in hours.

**Fix.** The map marks a lost node as repaired once no group or segment lists it and the count of under-replicated segments is a
complete 0. Until then another site's loss needs the flag. Counting at the second declaration was rejected: it needs a quorum,
which that command often has to restore.

Two tests declared a second loss before the first one's moves were published. They now expect the refusal, and then use the flag.

**Test.** `TestLossIsIncompleteUntilItsSegmentsAreRepaired`. **Cost:** one map version per loss. While a segment cannot be
repaired, the loss stays unrepaired; deleting its stream ends that.
