# K1450: a replaced encoder kept storing after a key reset or a deletion

**Found by** a tester (a model). Three replaced RTMP connections that were behind real time stayed open after a reset, and stored 60 MB each. After a deletion their spools grew.

**Cause.** Only its lease told a session of either, and a replaced session has none. A disconnection also read up to 40 MiB that a fast encoder sent later.

**Fix.** A replaced session reads the key and the record every 0.5 s and every 1 MiB, and disconnects after 10 s without an answer. A revocation limits further reads to the
size of the socket's input, plus 128 KiB for the buffers above it. Outside Linux that size is unknown, and the 40 MiB remain.

**Tests.** `TestReplacedEncoderStopsAtAKeyResetOrADeletion`, `TestReplacedEncoderStopsIfItsNodeCannotCheckItsKey`, `TestLimitedSocketDeliversOnlyTheInputThatHadArrived`.
The tester's script expects under 10 MB in remainders, and still fails: its encoders send 11.3 MB before the reset, which are 11.9 MB of MPEG-TS there.

**Cost.** Four quorum reads per second for each such connection. Frames that were still on the encoder's host at a revocation are not stored.
