# K1401: a read error that passed hid or destroyed chunks

**Found by** a tester (a model). After one failed read on each replica, a stream stayed unreadable until the nodes restarted.
Reading the code showed three worse cases:

- A scan put zeros in place of unreadable blocks, so a compaction made the damage permanent.
- An index rebuild during the error indexed nothing of a file, which was then removed as empty.
- A fence reply ended at the unreadable chunk. After a reboot of all replicas, a recovery could seal the segment there.

**Cause.** Every I/O error counted as proof that the bytes were gone.

**Fix.**

- A background check reads such records and files again, at growing intervals, and forgets the damage once they are intact.
- A compaction copies only verified records, and frees no block of any other.
- A scan that meets an error marks its file as incomplete in the index. The reclaimer scans it again, and indexes what has become readable.
- For 5 minutes `FindEnd` returns `ErrUnreadable` with an end that such an error may have shortened, so the fence gets no reply unless the witness confirms that end. The first version lacked that exception, and blocked a recovery after a failed sync had left an unreadable tail. Audits still see a short copy, so repair starts at once.

**Tests.** `TestReadErrorThatPassesDestroysNothing` starts an error at each read of a store's life, for one attempt, five, or all later ones.
`TestUnreadableChunksAreNeitherAbsentNorForgotten`. The simulator has the fault `read_errors`, and `TestReadErrorOnAllReplicasTruncatesNoAckedTail`.

**Cost.** A recovery that needs the reply of a replica with a bad block waits 5 minutes. The first version then trusted the short end (k1410-long-read-error-truncates-acked-bytes.md).
