# K1681: an interrupted distribution left a key that did not match its certificate

**Found by** a tester (a model). No alert fired, and no node started again.

**Cause.** Each `baton init` issues a new key, and the playbook and the manual replaced the files one at a time.

**Fix.** `deploy/install-files` checks a complete new directory with `baton config check`, and activates it with one rename. The playbooks and the manual both use it. See [the design](../playbook-faults.md).

**Test.** `TestHostScriptsSurviveAKillAtEveryCommand`. **Cost:** the files in `/etc/baton` are links. A file that is new in `cluster/nodes/` must be named by a relative path, or the check misses it.
