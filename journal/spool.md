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
