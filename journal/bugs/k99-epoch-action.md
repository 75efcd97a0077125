# K99: a `keys` token could not get the epoch

**Found by** an independent tester (a model). The route is documented for any action, and answered 403.

**Cause.** `authorizeAnyAction` had its own list of actions, without `keys`.

**Fix.** It includes `keys`.

**Test.** `TestKeysTokenCanGetTheEpoch`. **Cost:** none.
