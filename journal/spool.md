# Spool damage and group commit

## Telling damage from a torn write

Version 1 took the end of the last file for the end of the spool. A truncated or missing last file
therefore looked like a shorter recording, and `baton publish` ended the stream with status 0.

| Option | Result |
|---|---|
| The end in `session.json` | Two more syncs per commit. Not built. |
| A bound in each record only | It disappears with the truncated tail. Kept as a second source, since it also tells a hole among unsynced records from corruption. |
| A `watermark` file, overwritten after each sync and not synced itself | Chosen. It costs one 12-byte write per sync. |

After a power loss the watermark may be as old as the kernel's writeback. A truncation above it is then
detected only if the node has those bytes. The same holds for a version 1 spool.

A publisher stops at the damage and exports the rest. Skipping the chunk would hide a gap in a stream
whose offsets are contiguous.

## Group commit

One sync per chunk carries 50 chunks a second at 20 ms per sync. 60 fps with AAC needs 107. A single
writer cannot share a sync that it waits for, so `WriteChunk` now returns after the write, and only
the sender waits for the sync. A queue in front of a blocking `WriteChunk` was rejected: a killed
process loses that queue, and not the page cache. A power loss costs the chunks of at most two syncs,
none of which a node has seen; `Publisher.Sync` waits for them.

In virtual time, with 20 ms per sync of a chunk file, 1,500 chunks at 107 a second are each accepted
within 40 ms, and the stream ends within 40 ms of the last. It was not measured on macOS.

## An outage longer than memory

With default flags a 120 s outage lost 29 s. The agent stopped reading at 64 MiB and printed "nothing is dropped",
while the encoder dropped frames that nobody counted.

| Option | Result |
|---|---|
| A spool in the state directory by default | Every live chunk waits for a sync, two agents of one stream name meet at its lock, and a run days later publishes old video. Not built. |
| Unlinked files for the oldest chunks above 32 MiB | Chosen. A live chunk never touches the disk, and a killed agent leaves nothing behind. |
| The same for standard input | Chosen for any input but a regular file. It was first left out, because `cat` of a large file then copies up to 4 GiB through the disk. But the README pipes a live encoder, which lost video after 89 s. |

A blocked encoder cannot say what it dropped, so at a full buffer the agent keeps reading and discards by itself. It
first lets the input fall 1 s behind real time. A fixed timeout for each write would never fire on an uplink that is
only a little too slow, and no timeout would discard from a file that is merely faster than the uplink.

A 6 Mbps ffmpeg broadcast through a default agent, with a killed owner and a 300 s outage, kept all 10,500 frames.

## A full disk

A disk that was full for 2 s ended the broadcast. Sending from memory breaks the rule that made a restart safe: the
spool no longer holds everything that was sent. So the manifest must say so first, on a disk without room.

| Option | Result |
|---|---|
| A reserve file to delete | The program that filled the disk takes the room. Not built. |
| A flag in `watermark` | Attempt numbers and the first offset change during the bypass too. Not built. |
| The manifest overwritten in place, after a backup | Chosen. It needs no new block, and has two syncs, as the rename had. |
| Deleting the manifest | The fallback where an overwrite needs room, as on a copy-on-write filesystem. A crash then costs an export. |

After a crash with that flag, the old session delivers the spool and a new one takes the new input. Continuing the old one
at the committed offset would be safe for the log, but would hide a gap inside a session.

A seeded test of random disk faults, outages and crashes found one bug in this: a crash between the old session's last ack
and the next manifest left a session that waited for ever. 1,500 seeds pass since.
