# K112: one region held a majority of every shard

**Found by** an independent tester (a model). With regions of 3, 1 and 1 sites, the loss of the first stopped every stream, and `declare-lost` was refused.

**Cause.** Groups had five acceptors whenever five sites existed.

**Fix.** Where five would give one of three regions a majority, groups have three, one per region. Version 1 of the map stays as every
release computes it, and the reconciler moves the shards, in existing clusters too. It waits while an acceptor of the map runs an
earlier release, which would move them back. Refusing the layout was rejected: a removal or a loss can lead to it.

A tester (a model) then found K249: during an upgrade, `add` waited for moves that were being held back. Until the upgrade ends, the
plan is now that of the earlier release.

**Tests.** `TestGroupsShrinkOnlyAfterAnUpgrade`, `TestShardsSurviveTheLossOfADominantRegion`, `TestNoRegionAmongThreeHoldsAMajority`.
**Cost:** such a cluster no longer tolerates two failed sites in different regions, and a reboot may await a dead site.
