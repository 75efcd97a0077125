# K421: a clip that awaited a backlog ended at a discontinuity in it

**Found by** an independent tester (a model): up to 4 of 10 readers got half of the bytes, and exit status 0.

**Cause.** The chunks after the discontinuity were committed before their anchor was recorded, so a lookup dated them by the present.

**Fix and test.** Those of [K462](k462-playlist-without-date.md).
