# K69: a closed standard error killed the publisher

**Found by:** an independent tester (a model).

**Symptom:** Ctrl-C on `baton publish 2>&1 | tee log` also ended `tee`. The next progress line raised SIGPIPE, and 5.9
MB were lost.

**Cause:** Go ends a process that writes to a closed standard output or error, unless it handles SIGPIPE.

**Fix:** The commands with a graceful stop handle it: `publish`, `node` and `dev`.

**Tests:** `TestPublisherSurvivesAClosedStandardError`.

**Cost:** None.
