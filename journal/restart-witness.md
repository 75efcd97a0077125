# Restart witness

## Problem

Every start counted as a possible rollback (L5, S3). With one site dead, restarting a process elsewhere
blocked every stream of a cluster of three sites, and up to 17% with five, until an operator acted.

## Options

| Option | Result |
|---|---|
| A clean-shutdown marker on disk | Not built: a snapshot restores it, and SIGKILL leaves none. |
| A count of syncs in memory, compared with one on disk | Unsound in three ways; see below. |
| The storage version that peers remember for repair | Not built for this. It lags by a heartbeat, so it cannot precede an ack, and it needs the peers. It stays for audits, because it also survives a reboot. |
| Lengths and a versioned write in a mapped file on tmpfs | Chosen. An ack costs one atomic store, 10 ns on a busy machine, and no system call. |

The shortest violations of a bare count in `protomodel`:

| Option | Steps | Trace |
|---|---|---|
| `counterWithoutCatchUp` | 7 | A boot on an empty disk dies before it has caught up. The next one finds that disk and count agree. |
| `counterWithoutBoot` | 8 | A boot on an empty disk resets the count. An older snapshot then exceeds it. |
| `counterWithoutLengths` | 16 | The disk has every sync, but its last chunk is corrupt. The replica testifies that it is absent. |

The chosen rules have no violation in exhaustive searches of 0.4, 4.0 and 8.2 million states (segments) and
5.5 and 35.0 million (acceptors), with up to two restarts, nor in random runs with up to eight.

## What changed from the first design

- **One word for registers.** The plan kept each group's incarnation in the witness. Once the store is
  known to be complete, it can hold that itself: a group is marked with the boot that began the
  current chain of verified starts. Versions count up from the random boot ID, so a (boot, number) pair
  fits one atomic store.
- **A witness can be stale without any rollback of memory.** An older release may run in between, and the
  disk then be restored to the state that the witness describes. L6 discards that node's votes, but it
  would report ready, and a second site could then lose data: `noW3PeerCheck`, 11 steps after a prefix
  of 6. So W3 first asks a majority, itself included, which costs one round trip and no availability.
- **No CRC pass.** The plan verified the whole prefix before an authoritative reply, which is up to
  128 MiB for each of some 200 segments. A running replica does not do that either. What matters is
  that the reported length is not below the acknowledged one. If the tail then fails its checksum,
  recovery asks for verified lengths, and the shorter reply is no longer authoritative.
- **Boots are listed, not only segments.** An owner can name a boot that has just died. Without the list,
  a segment that never reached the replica would stay blocked.

The format lives in the core, over an array of words, so the simulator runs it and a test can kill the
process after every single store.

## A repeated segment key

A cluster that is rebuilt on empty disks keeps its witness files, and repeats keys such as `news@1.1`. The
index had one slot per key, so it returned the end of whichever boot had the lowest slot: 100 where 5,000
was acked. The highest end of all slots would be safe, but would block a new segment that is shorter than its
old namesake. A lookup now uses only the slots of the boot that the segment names. The property test had
drawn distinct keys for each boot, and now repeats them.

## Knowing that the file will survive

The gauge was 1 for any tmpfs, and a container gets a new `/dev/shm` at each start.

| Evidence | Result |
|---|---|
| The file had a valid header at this start | Not built. It is 0 until the first restart, and 1 after a restart inside one container. |
| `RUNTIME_DIRECTORY` is set | Not built. It may name a private tmpfs too. |
| The mount is a subdirectory of a tmpfs, or the host's init has it at the same path | Chosen. Runtimes mount the whole of a tmpfs that they create. |

The host's whole `/dev/shm` inside a container survives, but cannot be told from a private one, so it reports
0. The node uses the file in either case. The test uses namespaces from `unshare`; Docker and Kubernetes were not run.

## Left as it is

A reboot still blocks. A failed register store clears the version, since it may hold a write but not an
earlier one. With two of three sites left, a SIGTERM waits for all of `drain_timeout`, because open
segments have nowhere to move.
