# K425: a waiting playlist request outlived its token

**Found by** an independent tester (a model). A request that waited for the first segment was answered after its token's revocation,
with the URL of video that was recorded after it.

**Cause.** The token was checked only when the request arrived.

**Fix.** The wait is bound to the token, as a read is, so it also ends at the token's expiry. It costs one binding per request.
K810 does the same for a reader's `watch` request.

**Test.** `TestWaitingPlaylistRequestEndsWhenItsTokenIsRevoked`.
