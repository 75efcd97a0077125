# K67: a token that expired before the first connection discarded the buffer

**Found by:** an independent tester (a model).

**Symptom:** `baton publish --token-file` started offline. Its token expired, and it exited 3 s before the file was
renewed.

**Cause:** A refused token was retried only after a first success.

**Fix:** With `GetToken`, `token_expired` is always retried. With `IsLive`, which `baton publish` sets for any input but
a file, so is every other token error. A fixed token stays final, since nothing can replace it.

**Tests:** `TestPublisherWaitsForAValidTokenBeforeItsFirstConnection`.

**Cost:** A wrong token file no longer ends a live publisher. It prints the error and waits for `--timeout`.

**The rest** of K67, a fixed token that expires during an outage, is fixed with [K1460](k1460-default-publisher-discards-its-backlog.md): the backlog moves to a file.
