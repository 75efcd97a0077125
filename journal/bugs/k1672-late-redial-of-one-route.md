# K1672: a returned route was noticed late during another outage

**Found by:** a tester (a model).

**Symptom:** While 120 peers were down, a route to another node that returned was noticed up to 12 s later.

**Cause:** All failed peers shared one budget of dials equally.

**Fix:** Each site with a failure has an equal share, so that route is redialed within 0.7 s.

**Test:** `TestLostRegionDoesNotDelayTheRedialOfAnotherRoute`.

**Cost:** None: the total rate is the same.
