# K940: the live list omitted a stream during a segment roll

**Found by:** two independent testers (models), in the unreleased fix of [K42](k42-counts-and-live-list.md).

**Symptom:** During resets of peer connections or a partial partition, `GET /v1/streams` lacked a live stream whose owner was not in
`unreachable_nodes`. Once it gave the previous owner and epoch.

**Cause:** A roll closes the writer, as a fence does, so the owner reported its stream only as a candidate. The listing node dropped a
candidate if it could not read the record, if the owner had become unreachable since its reply, or if an earlier owner still listed the stream.

**Fix:** A stream that its owner reported stays listed unless its record contradicts that. An unreachable owner that did not report it is
named. A candidate with a higher epoch than the listed entry is checked too.

**Tests:** `TestListHasARollingStreamWhoseOwnerHasReplied`, `TestListNamesTheUnreachableOwnerOfAStreamThatOnlyAReplicaReported`,
`TestListPrefersARollingOwnerToAnEarlierOwner`.

**Cost:** One more read of a record while two nodes report a stream.

A node that cannot read the record names a stream that no owner reports in `unknown_streams` (`TestListNamesAStreamWithoutAKnownOwnerWhoseRecordItCannotRead`).

**Open:** `min_backlog_ms` takes an unknown backlog for none.
