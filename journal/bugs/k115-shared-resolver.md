# K115: concurrent use of one Client hung in DNS

**Found by:** an independent tester (a model).

**Symptom:** With lookups of 0.7 s, one of four Publishers and one of four calls finished.

**Cause:** `New` kept its first connector's configuration, whose resolver gives each answer to one waiter. Every later
connector shared it.

**Fix:** `New` keeps the caller's configuration, so each connector creates its own resolver.

**Tests:** `TestClientSharesNoResolver`.

**Cost:** Concurrent callers make separate lookups.
