# K45: the last acked chunk of a dead owner is read late

Open. **Found by** the developers ([lease expiry](lease-expiry.md)); an independent tester (a model) reproduced it. With 120 ms between
sites and an owner that dies right after an ack, 4 of 1,920 read lags exceeded 3 s (at most 3.59 s, median 1.77 s) on a loaded host.

**The cause was not traced, and no fix was tried**, for lack of time. Since 8ce1e6b a reader may wait up to 0.4 s longer for a
silent owner. That may make this more frequent, and the numbers above predate it.

`e2e/knownissues/testdata/record/k45_last_acked_chunk_is_read_late.py` shows what remains.
