# K1659: `drain` and `remove` waited for a dead node

**Found by** a tester (a model). Only that node's restart, or an irreversible declaration, ended the wait.

**Cause.** A shard moved only to its planned group, which is computed from all active nodes. A move that would add a dead acceptor is rightly refused.

**Fix.** A shard with a draining member then moves to the group that is planned without the unreachable nodes, and to its planned group once those return. That group has
no draining member, so two reconcilers that disagree about reachability cannot move it back and forth. Planning without unreachable nodes at all times would move shards at every restart.
With fewer than three reachable sites the command still waits, since no group is possible.

**Test.** `TestRemovalAvoidsADeadNodeThatWouldGetItsShards` and `TestDrainAwaitsADeadNodeWithoutThreeOtherSites`. **Cost:** those shards move twice. With three or four
reachable sites, they have three acceptors in between.
