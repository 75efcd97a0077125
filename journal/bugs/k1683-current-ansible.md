# K1683: two playbooks crashed on ansible-core 2.19

**Found by** a tester (a model).

**Cause.** The sizes of the batches were built as text, which newer versions no longer convert to a list. CI ran only 2.14.

**Fix.** There are no batches, and a filter in Python lists the nodes.

**Test.** Every test of the playbooks runs on 2.14 and on 2.20. **Cost:** CI installs a second Ansible.
