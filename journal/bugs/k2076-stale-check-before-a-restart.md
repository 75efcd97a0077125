# K2076: a site was stopped after a check that was minutes old

**Found by** a tester (a model). One host lost power after its reply, while the check waited for another node. The next site was restarted.

**Cause.** One task both waited for up to `baton_ready_timeout` and was the last contact.

**Fix.** A second task probes every other node again, and waits at most 2 s.

**Test.** "a node stops during the check" in `TestPlaybooksRefuseWithoutAChange`. **Cost:** one more round of contacts for each site, which was not timed with 600 hosts. A node that is unready for those 2 s stops the playbook.
