# K490: a peer that had missed a boot made an intact disk look rolled back

**Found by** the simulator, once its operator no longer overrode every refused `declare-lost` (3% of all seeds did), and a node's report
of missing data needed an injected cause. About one seed in 1,000 showed it.

**Symptom.** A node restarted twice while a peer did not hear it. It then reported lost data until its audit ended, and
`declare-lost` of a dead site demanded `--accept-data-loss`. With that site dead, the audit may never end.

**Cause.** The peer remembered a version of the boot before the last. The disk knew only that of the last boot, and took any
other for evidence of a rollback. [K282](k282-false-rollback.md) had exempted only boots without a version.

**Fix.** The disk keeps the final versions of its last 48 boots. One that includes the peer's causes an audit, as before, but is no
evidence of a loss. A rolled-back disk lacks the later versions, so it is still detected. A peer that misses more than 48 boots
still causes the refusal.

**Not changed.** A bootstrapped node that enters a new group reports missing data until the first reply from that group. It cannot
tell itself from a replacement with a stale bootstrap file, so the simulator's check starts once a node has caught up.

**Test.** `TestPeerThatMissedABootReportsOnlyARolledBackDisk`. **Cost.** Up to 1 KB in a local register, which earlier releases ignore.
