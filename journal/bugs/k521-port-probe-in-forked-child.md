# K521: a forked child kept a probed port bound

**Found by** a developer (a model) who read the code for other instances of [K520](k520-released-ephemeral-ports.md). No existing test was seen to fail.

**Cause.** `localcluster.ReservePorts` opens and closes a listener on each port. A child process that another goroutine forks meanwhile has a copy of
that socket until its exec, so the port's user could fail with "address already in use".

**Fix.** The probes hold `syscall.ForkLock`. So does the e2e helper that writes a wrapper script, whose execution could fail with `ETXTBSY` for the same reason.

**Test.** `TestReservedPortsAreFreeWhileProcessesStart` failed 5 of 20 runs without the fix, and none of 200 with it.

**Cost.** A fork waits for the probes of one block.
