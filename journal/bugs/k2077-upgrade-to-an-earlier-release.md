# K2077: `upgrade.yaml` installed 0.4 after the minimum release had risen

**Found by** a tester (a model). The first site stayed down with `register store has format=3`.

**Cause.** Any other package counted as an upgrade, and 0.4's `config check` does not read the format.

**Fix.** `check-package.sh` refuses an earlier release than either installed executable, on all hosts before any change. It does not ask for the minimum release, which can rise during the run.

**Test.** "earlier release" in `TestPlaybooksRefuseWithoutAChange`. **Cost:** a rollback is done by hand, as the manual says.
