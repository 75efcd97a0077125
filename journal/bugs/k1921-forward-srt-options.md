# K1921: `baton forward` failed with two SRT options

**Found by** a developer (a model), in a test against libsrt. With `pbkeylen=32` every dial timed out unless the listener had that option too, and `mss=1300` was refused.

**Cause.** libsrt's reply advertises no key length by default, and gosrt's parser then requires 16 bytes. The payload size was fixed.

**Fix.** The dialer takes the length of its own key, and the sender derives the payload size from the MSS.

**Test.** `TestTargetDeliversEveryFrameAlthoughPacketsAreLost`.

**Cost.** None.
