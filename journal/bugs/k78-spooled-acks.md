# K78: a killed publisher's spool exported acked bytes

**Found by:** an independent tester (a model).

**Symptom:** After SIGKILL and `baton end`, the next run exported 3 MB of acked bytes as unacked, with its own input,
and published nothing.

**Cause:** The manifest got the acked position only at a new chunk file, a `Hello` or `Close`.

**Fix:** A worker writes the position to the file `acked` after each ack, and syncs it within a second. The file names
the CRC of the manifest that it amends, so one from another session or release is ignored.

**Other options:** Saving the manifest takes two syncs under the mutex that reads need. A longer `watermark` would look
corrupt to 39bfb1f.

**Tests:** `TestKilledPublisherLeavesNoAckedByteToExport`, `TestAckedFileOfAnotherManifestIsIgnored`,
`TestPowerLossErasesNeitherAcksNorTheEvidenceOfATruncation`.

**Cost:** One 16-byte write per ack and one sync per second, both off the sending path. Bytes whose ack was in flight at
the kill are still exported, as documented.
