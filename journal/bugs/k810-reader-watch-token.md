# K810: a reader's watch request outlived its token

**Found by** a developer (a model), beside K425. For up to 8 s after a revocation or an expiry, it still told whether a node was silent.

**Cause.** The token was checked only when the request arrived. **Fix.** The wait is bound to the token.

**Test.** `TestReaderWatchEndsWithItsToken`. **Cost:** one binding per request.
