# K321: an end without `epoch` was refused long after a pause

**Found by** an independent tester (a model), as a regression of K12. After a pause of 1 s, seven ends in a row on one keep-alive connection got 503.

**Cause.** Every request of a connection's first 10 s was dated by its accept time, although only the first waits for the TLS handshake.

**Fix.** The first request clears that time.

**Test.** `TestOnlyTheFirstRequestOfAConnectionIsDatedByItsAcceptTime`. **Cost.** None.
