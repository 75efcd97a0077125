# K5: the witness could understate an acked end

Found by a review of the project (by a model).

**Symptom.** The witness returned 100 where 5,000 was acked. In a container with a private `/dev/shm`, `baton_restart_witness` was 1,
and the file did not survive a restart.

**Cause.** A cluster that is rebuilt on empty disks keeps its witness files, and repeats keys such as `news@1.1`. The index had one slot
per key. The gauge was 1 for any tmpfs.

**Fix.** A lookup uses only the slots of the boot that the segment names. The highest end of all slots would be safe too, but would
block a segment that is shorter than its namesake. The gauge is 1 only if the mount is a subdirectory of a tmpfs, or the host's init
has it at the same path; runtimes mount the whole of a tmpfs that they create. `RUNTIME_DIRECTORY` is no evidence, since it may be private too.

**Tests.** `witness.TestRepeatedKeyHasTheEndOfTheNamedBoot`, and `e2e/container_linux_test.go`, which uses `unshare`. Docker and Kubernetes were not run.

**Cost.** The host's whole `/dev/shm` inside a container survives, but can report 0 ([K550](k550-witness-gauge-with-host-ipc.md)). The node uses the file in either case.
