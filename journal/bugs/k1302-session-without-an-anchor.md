# K1302: during an upgrade, a clip came from the next session

**Found by** the promise check's rolling upgrade from 0.3, as `clip_matches_times`. A clip at 78.4 s had the bytes of a session that began at 80.8 s.

**Cause.** Until the upgrade completes, a session's times follow from an anchor that its owner records after the first commit. That owner was replaced before it did.
The next one took the previous session's last recorded time as the time of timestamp 0, and continued from there. That time was 3.5 s old, since the previous session
had been replaced too, and times may precede the receipt by 5 s. So the new session overlapped the previous one, and took precedence.

**Wrong guess.** An earlier case was only 140 ms early, and was taken for the tolerance of the manual. The checker then exempted the session itself, which this clip was not in.

**Fix.** A chunk whose predecessor has neither a time nor an anchor is dated by its receipt. The chunks of the first connection still count back from their seal, so the exemption stays.

**Test.** `TestSessionThatLostItsAnchorIsNotDatedBeforeThePreviousOne`.
