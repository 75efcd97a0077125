# K201, the client's part: one node's clock expired a token

**Found by:** an independent tester (a model).

**Symptom:** The first of three nodes was 2 h ahead. It ended a publisher with a valid token, and blocked one with a
token file.

**Cause:** The client took `token_expired` for a fact about the token, and never tried another node.

**Fix:** That node is listed last, and a fixed token fails only at the second such refusal. With `GetToken`, the same
node first gets one more try, so an ordinary renewal moves no stream.

**Tests:** `TestOneNodeCannotDeclareATokenExpired`, `TestTwoNodesDeclareAFixedTokenExpired`.

**Cost:** One more connection for a token that has expired.
