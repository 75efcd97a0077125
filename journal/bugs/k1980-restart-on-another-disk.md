# K1980: `restart.yaml` could start every site on an empty directory

**Found by** a tester (a model), from the code. A changed `data_directory` in the shared file would apply to one site after another, without `can-erase`.

**Cause.** An empty directory is a valid configuration, and its node becomes ready before repair has restored its copies.

**Fix.** The playbooks refuse to restart a process whose open `LOCK` is not that of the configured directory.

**Test.** `TestPlaybooksInstallUpgradeAndRotateUnderLoad`. **Cost:** such a change is applied by hand.
