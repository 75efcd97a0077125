# K550: a witness that survives was reported as missing

Found by independent testers (models), in the fix of [K5](k05-witness.md).

**Symptom.** Under `unshare --pid`, with the host's `/dev/shm`, `baton_restart_witness` was 0 although the next process verified its disk.
That is a false alert, and every run of the independent checker in its documented setup failed on it.

**Cause.** In its own PID namespace a node cannot see the host's mounts, so it took any whole tmpfs for private.

**Fix.** `/dev/shm` counts as the host's if the node is in the initial IPC namespace, to which container runtimes tie it, and the
tmpfs is older than the node's PID 1. Neither suffices alone: a script can mount a new tmpfs without a new IPC namespace, and a
runtime can create a private one before it starts the container.

**Test.** `e2e.TestWitnessIsReportedInTheHostsSharedMemory`. Docker and Kubernetes were not run.

**Cost.** None. The gauge is still 0 before Linux 5.18, and for the host's whole `/dev/shm` in a private IPC namespace.
