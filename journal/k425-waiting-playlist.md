# K425: a waiting playlist request outlived its token

**Found by** an independent tester (a model). A request that waited for the first segment was answered after its token's revocation,
with the URL of video that was recorded after it.

**Cause.** The token was checked only when the request arrived.

**Fix.** The wait is bound to the token, as a read is, so it also ends at the token's expiry. It costs one binding per request.
A reader's `watch` request still runs to its timeout. It tells only whether a node is silent.

**Test.** `TestWaitingPlaylistRequestEndsWhenItsTokenIsRevoked`.
