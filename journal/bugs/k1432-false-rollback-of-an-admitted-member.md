# K1432: an admitted member reported a loss that had not happened

**Found by** the simulator (seed 106887 at 5b5068eb).

**Cause.** A member registered incarnation 1, and crashed before it had stored that. It resumed as admitted (W4) with incarnation 0, and then took a peer's notice of
incarnation 1 for proof of a missed boot. The first fix of [K1420](k1420-earlier-data-directory.md) made that exception only until the member had resumed.

**Fix.** A member with incarnation 0 only starts a new base boot, so its disk is unconfirmed until an audit.

**Test.** `TestSupersededNoticeProvesARollbackOnlyAfterAStoredRegistration`.
**Cost.** A real rollback of a node that joined all its groups by moves can show as `unconfirmed` instead of `unrestored`. Both refuse a declaration.
