# K102: a token with a future `nbf` could not be revoked

**Found by** an independent tester (a model). `baton token revoke` failed, and the token published once its time had come.

**Cause.** The revocation parsed its token like one that is being used.

**Fix.** `ParseUnexpiredToken` checks the signature and the expiry, and `ParseToken` adds `nbf`.

**Test.** `TestTokenThatIsNotValidYetCanBeRevoked`. **Cost:** none.
