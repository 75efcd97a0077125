# The default spool

`baton publish` [lost its backlog](bugs/k1460-default-publisher-discards-its-backlog.md) at most exits. The aim: after any exit every byte is acked or in a named file, at most 10 ms later than before, and no state of the disk stops a live start.

| Option | Verdict |
|---|---|
| The synced spool, in a directory named by stream | Rejected without a trial: two syncs precede each send, and a lock, damage or an obsolete session stops the start. |
| The same with deferred syncs | Rejected without a trial: a write still blocks on a frozen or congested filesystem, and the old and new input share files that an export must split. |
| A new spool per run, written behind the sends | Chosen. |

- One goroutine owns the files. A write waits up to 5 ms for it, after its chunk has gone to the connection, so a fast pipe does not outrun the disk.
- The stored session always says that chunks may have been sent without it. Recovery is therefore that of a crash with a full disk: deliver the spool, then start a new session. It needs no boot ID.
- The stored attempt number is at least 1,024 ahead, so no reconnect waits for the disk. The first `Resume` waits up to 0.5 s: without that record, the next run would send the first chunks twice.
- A second, ordinary Publisher delivers an earlier run's spool. If it fails in any way, the spool is exported in the background and the new input starts.
- An orderly exit exports instead of keeping the session. Otherwise `generate | baton publish || generate | baton publish` would store the first run's backlog too.
- After a stop, the command keeps writing to the spool until its input has closed. The write that a full buffer blocks would otherwise be lost.
- A backlog is delivered only [into its own open broadcast](bugs/k1470-recovered-backlog-enters-another-broadcast.md), as a node reports it. An age limit of 10 minutes was tried for nodes of 0.4, and [failed](bugs/k1477-backlog-enters-an-unchecked-broadcast.md). Its first version took the age from the file's modification time, which each recovery renews; the test of random crashes found it.

## Delay

From a write of 30 kB to the pipe until its arrival at a local proxy, at 6 Mbps with `GOMAXPROCS=1`, on ext4 on a loop device. The host was heavily loaded. Each cell has three alternating runs of 12 s.

| | Median, ms | 99th percentile, ms | CPU, s |
|---|---|---|---|
| 21b13ca5 | 0.74, 0.79, 0.66 | 3.0, 5.3, 4.1 | 0.30, 0.30, 0.30 |
| Default spool | 0.77, 0.86, 0.81 | 4.4, 6.4, 2.4 | 0.39, 0.38, 0.45 |
| With slow syncs | 1.52, 1.23, 1.70 | 5.0, 7.7, 8.2 | 1.09, 0.87, 1.16 |
| With a frozen filesystem | 0.65, 0.67, 0.62 | 2.1, 5.9, 4.6 | 0.31, 0.29, 0.29 |

The slow syncs took 1 s each, through strace, which also accounts for that row's CPU time.

## Limits

- A disk that hangs delays the start by up to 3 s, and an exit until a third interrupt. A kill then loses what it has not taken, and can repeat the bytes from before the first `Resume`.
- New input waits for a recovered backlog, since it belongs to a later session (K1479: 31 s for 10 MB over 3 Mbps). With live first it waits for 2 s, and the rest is exported. It first waits up to 2 s for the acks of what is in flight; without that, the file repeated 65 kB of the stream.
- A publisher that was idle dials at its first byte. At a round trip of 200 ms that byte is committed after 0.96 s, against 0.14 s in 21b13ca5 (a tester's three alternating runs). A prepared connection would save about three round trips, but a node closes one without a session after 10 s; it is not built.
- Acked chunks are deleted within about 6 s and never synced, but a filesystem may write them earlier.
