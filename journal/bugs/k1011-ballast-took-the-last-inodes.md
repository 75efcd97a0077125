# K1011: the ballast made a disk with few inodes full

**Found by** a review of [K851](k851-start-without-inodes.md) (by a model).

**Symptom.** With 64 to 97 free inodes, the ballast's files left fewer than the 64 reserved ones, so the disk counted as full.

**Cause.** The ballast checked the free bytes only.

**Fix.** It creates a file only while more than 96 inodes are free.

**Test.** `TestBallastLeavesTheReservedInodesFree`. **Cost.** Such a disk has a smaller ballast, or none.
