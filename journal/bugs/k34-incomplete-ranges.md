# K34: an incomplete range was presented as complete

**Found by** a review of the project (by a model). A clip by time during a backlog had 371 of 936 frames and status 200.
`baton read --follow` exited with 0 after `broadcasts.timeout`, in mid-session. `0001-01-01` counted as no time.

**Cause.** A read without `follow` ended at the committed offset whatever its range, and a timeout counted as the publisher's end.

**Fix.** A past `end_time` sends the committed part, and then fails with `unavailable`, which clients retry ([K460](k460-withheld-clip.md)). For a future end or an
offset, an error in place of the body would break paging, so the committed part is sent with `Baton-Incomplete: true`, and as `chunks`
ends with the error `incomplete`. A follower of a timed-out broadcast gets that error after its last byte: waiting for a session that
may never return would hold every transcoder for ever. The history marks such a broadcast, so a follower that is behind gets the same answer.

A follower that opened at that end first got HTTP 409 with the new code, which a checker written from the earlier documents refused.
As `chunks` it now gets the error in a frame, and as `raw` the existing code `conflict`.

**Tests.** `TestRangeThatIsNotReachedWaitsOrSaysSo`, `TestFollowerOfATimedOutBroadcastGetsAnError`,
`TestSessionWithoutMediaDoesNotReopenTheLastBroadcast`.

**Cost.** A clip that ends after the last chunk of a disconnected stream fails until the stream continues, ends or times out.
The broadcast record has one more optional field, which earlier releases ignore.
