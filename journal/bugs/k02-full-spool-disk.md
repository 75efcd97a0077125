# K2: a full spool disk ended the broadcast

**Found by:** a review of the project (by a model).

**Symptom:** Another program filled the spool's disk for 2 s, and `baton publish` exited.

**Cause:** A failed write or sync was final, because the spool must hold everything that was sent.

**Fix:** The publisher records in the manifest that it bypasses the spool, sends from up to 64 MiB of memory, and tries
the disk every second. The manifest is overwritten in place after a backup, so it needs no new block; where even that
fails, it is deleted. After a crash during a bypass, the old session delivers the spool and a new one takes the new
input, so no offset is used for other bytes.

**Other options:** A reserve file is taken by the program that filled the disk. Continuing the old session after a crash
would hide a gap inside it.

**Tests:** `TestBroadcastContinuesFromMemoryAndIsSpooledAgain`,
`TestCrashWithAFullDiskLeavesSentOffsetsToTheOldSession`, `TestRandomDiskFaultsAndCrashesHideNoGap`,
`TestSpoolOfTheSecondReleaseResumesOnAFullDisk`.

**Cost:** The manifest has version 3 during a bypass, which earlier releases refuse. A crash during a bypass loses what
was only in memory, and the next run says so.
