# K1680: the playbooks restarted further sites after a host had died

**Found by** a tester (a model). With three sites, each of those restarts took the quorum away.

**Cause.** With `serial`, `any_errors_fatal` ends only the batch for an unreachable host. No batch looked at the hosts of another either, so a host that died before or after its own went unnoticed.

**Fix.** One play has all hosts, and loops over the sites. The task before each restart contacts every host, and each change requires that none has dropped out. See [the design](../playbook-faults.md).

**Test.** `TestPlaybooksSurviveAnInterruptionOrALostHostAtEveryTask` and `TestUpgradeFromRelease4RollsBackAndStopsAtADeadHost`. **Cost:** one check of every host for each site.
