# K360: a fenced owner with a stream key still sent `Resume`

**Found by** two independent testers (models) in the code, as a regression of [K28](k28-key-revocation.md). No release has it.

**Symptom.** Two attempts reached one node, and the later one completed first. The earlier one got `Resume`, and then `lease_lost`.
The offset was committed, and that owner could commit nothing further.

**Cause.** A closed owner keeps its encoder while it checks the key, and the end of the takeover took that for an open owner.

**Fix.** A closed owner sends no `Resume`.

**Test.** `TestFencedOwnerWithAKeySendsNoResume`. **Cost.** None.
