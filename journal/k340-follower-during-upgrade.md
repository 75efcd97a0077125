# K340: a follower passes an end during an upgrade from the first release (open)

**Found by** an independent tester (a model). A broadcast ended on an upgraded node, and the next began on a first-release node
before a follower had reached that end. The follower appended the next broadcast, and later got `bad_offset`. 39bfb1f appends it too, and exits with 0.

**Cause.** The first release drops the record's history, so the follower sees no later broadcast. Once an upgraded node has restored
the history, the follower is past its end. This is also what remains of [K261](k261-follower-of-first-release.md).

**Not tried.** With an incomplete history, look up the followed broadcast in the broadcast log before reading past `SessionStart`.
The error stays, since it tells the reader that it has received too much.

**Test.** `e2e/knownissues/testdata/operator/k340_follower_passes_end_during_upgrade.py`.
