# K1618: a blocking reload lacked its segment

**Found by** a tester (a model). `_HLS_msn` without `_HLS_part` got 200 without that segment, in 5 of 5 requests.

**Cause.** The timeout for a pause ran from the request, also while the stream advanced.

**Fix.** It runs from the last change of the playlist. A request that is far ahead also waits that long before its 400, since the node may be behind another.

**Test.** `TestBlockingReloadWaitsWhileTheStreamAdvances`.

**Cost.** That 400 takes 0.6 target durations.
