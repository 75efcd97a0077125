# K340: a follower passes an end during an upgrade from the first release

**Found by** an independent tester (a model). A broadcast ended on an upgraded node, and the next began on a first-release node
before a follower had reached that end. The follower appended the next broadcast, and later got `bad_offset`. 39bfb1f appends it too, and exits with 0.

**Cause.** The first release drops the record's history, so the follower sees no later broadcast. Once an upgraded node has restored
the history, the follower is past its end. This is also what remains of [K261](k261-follower-of-first-release.md).

**Fix.** A reading node restores its own copy of such a record from the broadcast log (B5), before a follower gets further bytes. Snapshots use that
copy too, so the live playlist no longer steps back into the previous broadcast.

**Test.** `TestFollowerStopsAtAnEndThatAFirstReleaseNodeDropped`. **Cost.** One quorum read per node and revision of a first-release record.
