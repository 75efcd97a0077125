# K107: two load balancer addresses broke every node file

**Found by** an independent tester (a model). `baton init` wrote `[10.0.1.5 10.0.1.6]`, with which no node started.

**Cause.** Lists were formatted by `fmt.Sprint`. **Fix.** They are quoted and comma-separated.

**Test.** `TestGeneratedFileKeepsLists`. **Cost:** none.
