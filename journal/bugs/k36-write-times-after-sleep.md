# K36, the publisher's part: dates after a sleep

**Found by:** a review of the project (by a model).

**Symptom:** After a laptop slept, the dates of its video stayed a minute early.

**Cause:** The encoder's timestamps omit the sleep, and so did the monotonic clock from which the publisher computed the
age of its backlog. The node sees only arrivals, and cannot tell a pause from a backlog.

**Fix:** Ages come from a clock that includes sleep. The publisher also lists the first chunk after a pause of over 2 s
that the timestamps omit, with `pause` set, unless the input makes up the delay within a second.

**Tests:** `TestBacklogListsAPauseButNoDelayThatTheInputMakesUp`. No test suspends a real machine.

**Cost:** Two clock readings per chunk. Earlier nodes ignore the field.
