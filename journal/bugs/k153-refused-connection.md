# K153: a revoked token could take over a stream

**Found by** an independent tester (a model). A connection that had got `token_revoked` sent its second `Hello` within 2 s.
It replaced the live publisher, committed, and ended the stream. With a `Join` it kept publishing.

**Cause.** The node keeps reading a refused connection, so that the `Refuse` is not lost to a reset, and it still handled
those frames. `Connection.Start` did not check whether the connection was closed.

**Fix.** Every frame passes `admitFrame`, which fails once the connection is closed. `Start` checks the same under the
service's mutex, and a `Join` checks it again after it has become a member.

**Test.** `TestClosedConnectionCannotStart` and `TestRefusedConnectionCannotTakeOverAStream`. **Cost:** one context check per
frame.
