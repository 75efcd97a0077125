# K162: two transport tests failed now and then

**Found by** an independent tester (a model). `TestStalledConnectionDoesNotBlockItsLink` failed 32 of 240 runs, because a
link had 16 connections after one empty message. `TestBrokenConnectionIsRedialed` got no disconnect notice in 1 of 34 runs.

**Cause.** The first was a bug of the product: a connection joined its link's striper before its hello was written, so the
striper saw a blocked link and dialed 15 more. The second was a bug of the test: disconnect notices are coalesced by design,
and the test broke the next connection while the redial and its notice raced.

**Fix.** A connection joins the striper after its hello (`pendingStriper`). The redial test now gates the redials, and keeps
its assertions.

**Test.** `TestLinkDialsNoMoreBeforeItsHelloIsSent` fails on 39bfb1f. It and both tests above passed 240 of 240 runs, six at
a time. **Cost:** none.
