# K124: a follower's timeout never fired on a silent link

**Found by:** an independent tester (a model).

**Symptom:** `baton read --follow --timeout 3s` was still running 40 s after its link began to drop every packet.

**Cause:** A following body had no deadline, and a silent link is closed only once another node answers.

**Fix:** The link is closed once no byte has arrived for `Timeout` plus one heartbeat interval.

**Tests:** `TestFollowerTimesOutOnASilentLink`.

**Cost:** None.
