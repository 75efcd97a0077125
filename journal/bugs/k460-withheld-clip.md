# K460: a clip with a past end withheld acked bytes

**Found by** an independent tester (a model), as a regression of [K34](k34-incomplete-ranges.md): 22 refused clips in a minute without faults.

**Cause.** A past `end_time` that was not reached got only status 503, for as long as the publisher was idle or away. 39bfb1f promises every acked byte.

**Fix.** The reply has the committed part, and then fails. A header alone was rejected: `curl -f` would take a quarter of a clip for the whole.
A `chunks` reply whose start is also pending keeps the 503, since a client would continue from an offset before `start_time` (K76).
The wait now ends when the time is 3 s old; 3 s from the request made two replies take over 6 s.

**Tests.** `TestRangeThatIsNotReachedWaitsOrSaysSo`, `TestWaitForAnEndTimeCountsFromThatTime`. **Cost.** A `raw` client learns the cause from a header, not from a message.
