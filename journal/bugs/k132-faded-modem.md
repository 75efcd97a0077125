# K132: a modem that faded stalled a bond

**Found by:** an independent tester (a model).

**Symptom:** One of two modems dropped to 128 kbit/s. The stream stalled for 3 to 10 s, although the other had three
times its rate.

**Cause:** One slightly overdue frame took the good path out of the comparison of delays, so new pieces went to the slow
one. They were resent only after that path's own timeout, which follows its rate.

**Fix:** A late path still counts, with the time in which it must recover or turn silent. A piece is also resent once
another path would deliver the whole backlog before that piece is due.

**Tests:** `TestFadedModemDoesNotStallABond`, at 16 to 500 kbit/s. Its worst delay is 0.8 s, and the case script's 0.6 s.

**Cost:** With a faded modem and jitter on the other, up to 15% of the bytes are sent twice.
