# K817: a removal waited without a reason while the other disks were nearly full

**Found by** an independent tester (a model). The count of copies to move stood still, and `baton status` showed that every node accepted segments.

**Cause.** Repair keeps a disk's last space for live streams, and nothing reported that state.

**Fix.** The progress has `full_nodes`, which its line names. After space is freed, the copies still wait for repair's next retry, which took 47 s.

**Test.** `TestProgressNamesTheNodesThatTakeNoCopies`. **Cost:** none.
