# K463: the live list had a stream that had ended 20 s earlier

**Found by** a developer (a model), with an independent history checker.

**Cause.** The stream was ended while its owner was paused. That node answered a list before it had learned of its fence.

**Fix.** For 1.5 s after a pause of over 2 s, a node answers no list request, and so appears in `unreachable_nodes`.
A quorum read per listed stream was rejected: a page has up to 1,000.

**Test.** `TestListOmitsAStreamThatEndedWhileItsOwnerWasPaused`. **Cost.** A list in that interval takes 1 s.
