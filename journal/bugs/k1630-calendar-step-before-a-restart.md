# K1630: a calendar step shifted a spooled backlog (partly fixed)

**Found by** a review (a model) of the code. After a restart of the publisher, its backlog was misdated by every step of the calendar since the write.

**Cause.** Records have calendar times, and only the process that wrote them knew the steps.

**Fix.** The spool's optional file `calendar` has the boot ID, and the calendar minus the uptime for each run of records. It is written before a process's first record and after each step.
Within a boot, Linux and macOS thus date every chunk by the uptime. After a reboot, and on Windows, the steps between records are still undone, and the last record's calendar counts as the current one.
Uptimes in the records were rejected: they need a new version of the spool, which 0.4 would refuse after a rollback.

**Tests.** `TestCalendarStepChangesNoTimeAcrossARestart`, `TestCalendarStepWithinABacklogChangesNoTimeAcrossAReboot`. No test steps a real calendar, and macOS is only compiled.

**Cost.** One small write per process, and two syncs per step. A virtual machine whose uptime stops during a pause looks like a step, so its backlog is late by that pause, as it is without a restart.

**Still open.** A step between the last record and the first start after a reboot (`TestKnownIssueCalendarStepAtARebootChangesNoTime`). No other clock spans that time.
A node's spool of direct input also has only the calendar across a restart.
