# K700: a restart just after a kill found the spool locked

**Found by** the developers (models), in a tester's case that kills a publisher and starts the next one without waiting for its exit.
The new one exited with "lock the directory, which only one publisher may use".

**Cause.** A killed process holds its lock until the kernel has ended all its threads, one of which may be in a sync. The lock was tried
once. The agent's `--listen` port had the same race.

**Fix.** Both are retried for 5 s. The 30 s of a locked spool file was rejected, because a second publisher on one directory is a mistake
that its user should see soon.

**Tests.** `TestSpoolWaitsForTheExitOfItsPreviousPublisher`, `TestListenRetriesAnAddressInUseUntilItsTimeout`.

**Cost.** A directory or port that is really in use is reported after 5 s.
