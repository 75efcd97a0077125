# K71: a read error in the last spool file blocked every recovery

**Found by:** an independent tester (a model).

**Symptom:** With EIO on the last of three files, `baton publish` and `baton spool export` both failed to open the
spool.

**Cause:** Recovery, `readChunk` and the metadata readers returned a read error as it was. Only the export took it for
damage.

**Fix:** `markDamage` classifies a read error for all of them. An unreadable last file is not truncated, and counts as
at least one damaged byte.

**Tests:** `TestUnreadableSpoolFileCostsOnlyItsOwnChunks`.

**Cost:** None.
