# K119: a waiting reader fenced a live owner

**Found by** an independent tester (a model): a chunk that took over 1.4 s to replicate caused `lease_lost` on all streams of its owner.

**Cause.** Renewals queue behind the chunk, so the replicas reported a silent owner while they were receiving its bytes.

| Option | Failed runs of the script |
|---|---|
| Wait 0.4 s for the owner's own probe reply. One retransmission on the saturated link makes that reply take 0.46 to 0.54 s. | 7 of 12 |
| Also renew on the control lane while appends are delayed. That connection was seen to stall for 1.6 s. | 1 of 16 |
| Instead, also count every byte that arrives on the media lane. | 0 of 14 |

**Fix.** The last row. The bytes may be those of other streams, so a replica without a renewal asks the owner, and reports it live unless it denies that.
This needs no new message, and also protects an owner of an earlier release.

**Tests.** `TestReaderSparesAnOwnerWhoseChunkIsArriving`, `TestOtherStreamsOfANodeDoNotKeepItsClosedSegmentLive`, `TestIncompleteMessageEndsTheMediaSilence`,
`TestReaderAwaitsAnOwnerWhoseRenewalsAreQueued`.

**Cost.** A dead owner's 1.4 s count from its node's last byte, and a reader waits up to 0.4 s for its reply. A media connection has up to ten more events per second.
