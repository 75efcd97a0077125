# K1688: `install.yaml` installed nothing on a reused machine, and succeeded

**Found by** a tester (a model).

**Cause.** An enabled unit counted as this node's installation.

**Fix.** Every playbook compares the name in the host's certificate with the topology. A host without `/etc/baton` is installed, whatever its unit.

**Test.** `TestPlaybooksRefuseWithoutAChange`. **Cost:** the operator deletes `/etc/baton` on a reused machine.
