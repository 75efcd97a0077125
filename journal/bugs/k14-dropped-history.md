# K14: a first-release node drops a stream's broadcasts

**Found by** the developers, as a documented limit; an independent tester (a model) wrote the script. After one broadcast on a
node that was not upgraded, the earlier ones were merged or missing for good.

**Cause.** 42c205a does not know `Record.History`, and drops it. The latest broadcast was only there, and the next takeover
took the whole log for one broadcast.

| Option | Result |
|---|---|
| Upgraded acceptors refuse such a record | The old node can serve nobody, and an old majority accepts it anyway. Not built. |
| Acceptors keep the history that they replace | It may never have been chosen (B1). Not built. |
| Copy each broadcast to the broadcast log when it ends, and restore from there (B5) | Chosen. It needs no new format, and also covers a rollback. |

**Test.** `TestBroadcastsOutliveARecordWithoutAHistory`. **Cost.** One register write per ended broadcast, and up to two round trips in the first
takeover of a first-release record.

**Events.** Logging each at once would double the register writes of a storm, so that happens only while a first-release node runs.
A record without a history refers the delivery to the event log, and acceptors keep their entry for the pending event.
`TestUndeliveredEventsOutliveARecordWithoutAHistory` shows it. An event is still lost if its proposer dies within two round trips and an old node takes over.

**No fix is possible for the rest.** Ends that only the old node saw were never recorded, and a broadcast that is open when it reaches that node is dated by its first seal.
For such a node, a session that ends and is followed by another, and one that is replaced at the same offset, leave the same record: the end is only a version within the old epoch, and the
takeover overwrites it with `Ended` clear and the same epoch, `SessionStart` and `SessionEpoch`. The first is two broadcasts and the second is one. With a majority of such acceptors, no upgraded node need see the version between.
The `stream_ended` that is not final is sent by the old binary from its own reading of the replies, which may all come from old nodes. Scripts that stopped or cut off real nodes during an end did not show it.
`TestKnownIssueFirstReleaseResumesASessionAfterStreamEnded` does, in that release's simulator. `TestKnownIssueBroadcastsOnAFirstReleaseNodeAreMerged` shows the unrecorded ends.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
