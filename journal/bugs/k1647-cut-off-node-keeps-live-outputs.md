# K1647: a node that was cut off kept its live outputs

**Found by** a tester (a model). After a deletion through another node, it served `live.m3u8` for over 20 s and its files for over 60 s. Its SRT and RTMP readers got only keepalives.

**Cause.** `logSource.ReadChunks` retried every retryable error without a limit.

**Fix.** It retries only after a quorum has replied for the stream's record, and fails after 4 s without one. A limit on all retries would also end the outputs of
every healthy node while a segment is blocked. The outputs now stop 5 to 7 s after the deletion.

**Test.** `TestSourceFailsOnlyWhileTheNodeIsCutOff`.

**Cost.** One read of the record for each failed read of a stream. A cut of over 6 s disconnects the node's readers.
