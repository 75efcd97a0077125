# K141: `declare-lost SITE` awaited the site's replacement

**Found by** an independent tester (a model). After ams/2 was added, the command never finished. A repetition failed, or expelled ams/2 if that had not started.

**Cause.** The site was expanded again at each poll, and by each repetition.

**Fix.** A command waits only for the nodes that its change affected. The map marks the nodes that are added to a lost site, and the
site's name excludes them, unless one that holds shards does not reply.

Two related leads: a waiting `drain` or `remove` now fails after another operator's `undrain`, and `add` refuses a draining node.

**Tests.** `TestDeclarationOfASiteExcludesItsReplacement`, `TestDrainFailsAfterAnUndrain`. **Cost:** none.
