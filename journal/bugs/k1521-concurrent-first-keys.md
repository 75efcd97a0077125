# K1521: concurrent first requests for a key failed, or left no record

**Found by** a tester (a model), with two nodes that got the first `POST /key` of a stream within one round trip. For 14 to 23% of the streams one request got a final `outcome_unknown`.
For 1 to 3%, a key was issued without a chosen record, so `baton delete` said `not_found` and the key stayed valid.

**Cause.** `IssueKey` took a `conflict` of its conditional takeover for proof that another node had created the record. A higher promise suffices for that error, and both takeovers can give up.

**Fix.** A key is created only for a chosen record. After a conflict or an unknown outcome, the request starts again after a backoff.

**Test.** `TestConcurrentFirstKeysSucceedAndLeaveAChosenRecord`, on 300 seeds.

**Cost.** The loser of such a race takes at least 0.25 s longer.
