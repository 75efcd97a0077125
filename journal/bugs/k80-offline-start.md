# K80: an offline start was dated by the previous broadcast's timeout

**Found by** an independent tester (a model): its clips were empty.

**Cause.** The least time of a new session was the record's last change, which a timeout, a trim or an end raises.

**Fix.** It is now the end of the previous media, which owners record, or else its seal.

**Test.** `TestEndOfThePreviousBroadcastDoesNotDateAnOfflineStart`. **Cost.** 11 bytes per record.
