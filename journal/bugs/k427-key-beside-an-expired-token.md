# K427: a pasted stream key was logged beside an expired token

**Found by** an independent tester (a model), as another instance of K152. The server URL had an expired token, and the stream name was a valid key.

**Cause.** The name is logged beside an expired or revoked token, whose scope is never checked. A token for `*` covers any name anyway.

**Fix.** The handler omits a name that has the prefix of a stream key or a compact token. A JWT is too long for a name.

**Test.** `TestCredentialInPlaceOfTheStreamNameIsNotLogged`. **Cost:** those lines lack a real name that contains `sk1_` or `pt1_`.
