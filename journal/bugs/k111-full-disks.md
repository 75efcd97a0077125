# K111: full disks made live streams unreadable

**Found by** an independent tester (a model): reads and ends of 12 of 12 streams got 503.

**Cause.** An owner without a write quorum closed without a seal, and no recovery could copy its tail.

**Fix.** It first seals at the committed offset, as a roll does (S5), if it reaches the acceptors. An owner that fails at that moment still leaves its segment open.

**Test.** `TestOwnerSealsWhenTheDisksAreFull`. **Cost.** The unacked tail is dropped, and its encoder sends it again.
