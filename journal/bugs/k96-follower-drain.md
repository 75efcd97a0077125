# K96: a drain ended an idle follower with a false timeout

**Found by:** an independent tester (a model).

**Symptom:** `baton read --follow --timeout 3s` followed an idle stream for 5 s. Its node got SIGTERM, and it failed at
once with "no progress".

**Cause:** Any error of a node on a connection younger than 15 s made its heartbeats count as a stall, because a node
that cannot read sends them too.

**Fix:** Heartbeats count as progress if the error is a drain, an overload or a token error.

**Tests:** `TestDrainOfAnIdleFollowerIsNoTimeout`.

**Cost:** None.
