# K262: the demo could fail although every promise held

**Found by** a developer (a model) who repeated its test. In 1 of 38 runs on a busy machine, the publisher moved from Milan to
Stockholm, not Amsterdam. The pause of Amsterdam caused no handoff, and the demo exited with 1: "handoff_count is 2".

**Cause.** The faults named fixed sites, but the choice of a standby depends on measured round trips and spare capacity.

**Fix.** The kill and the pause take the site of the publisher's last resume as their target, and wait until it has left the previous
target. Refusing the publisher's dials to other sites was rejected: the demo would no longer show the real choice of a standby.

**Tests.** `TestFaultsTargetTheCurrentOwner`. `TestDemoFaultsHitTheOwner` had repeated such a run up to four times, and has one run again.

**Cost.** The demo's clients keep the failed nodes in their DNS answers, since those faults are not in the plan that they share.
