# K843: a node that started on a full disk could not vote at zero space

**Found by** a developer (a model), and confirmed by an independent tester (a model) on real processes in 2 of 2 runs. The fix of [K21](k21-full-disks.md) caused it.

**Symptom.** The nodes restarted on full disks, and another program then took the rest. The third deletion failed.

**Cause.** Pebble's preallocation was skipped on any disk that reported itself full, so the register log had no allocated space.

**Fix.** It is skipped only if it would take over a quarter of the free space. The register log's 1.1 MiB fit even after a start with only the ballast's space.

**Test.** `TestRegisterLogIsPreallocatedAfterAStartOnAFullDisk`. The test filesystem had no descriptors, so Pebble had never preallocated on it.

**Cost.** One `statfs` per preallocation on a full disk.
