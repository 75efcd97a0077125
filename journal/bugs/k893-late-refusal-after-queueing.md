# K893: a late refusal after late replies

**Found by:** an independent tester (a model), in the fix of [K17](k17-redials-of-a-slow-owner.md).

**Symptom:** A node that was cut off after its links had queued refused with `no_quorum` after 2.0 to 2.4 s.

**Cause:** A pong counted for the reply margin for 1 s plus its delay, and a takeover kept the margin of its start.

**Fix:** A pong counts for 1 s, and a takeover follows the current margin.

**Test:** `TestNodeThatIsIsolatedDuringLateRepliesRefusesInTime`.

**Cost:** A queue that stops all replies for over 1 s counts as a partition.
