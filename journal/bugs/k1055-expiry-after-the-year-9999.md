# K1055: revoking a token with an expiry in milliseconds reported a failure

**Found by** an independent tester (a model). The revocation applied, but the command failed with "outcome unknown", and the node logged a line that was not JSON.

**Cause.** Such a token expires after the year 9999, which a JSON time cannot hold.

**Fix.** A revocation lasts until the end of that year at most.

**Test.** `TestRevocationOfATokenWithAnExpiryInMillisecondsHasAReply`. **Cost:** none.
