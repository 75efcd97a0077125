# K302: the new part of a grown file was not identified

**Found by:** an independent tester (a model), from the code.

**Symptom:** A file was interrupted, grew, and was interrupted again. A third run, with another file that had the same
original prefix, skipped bytes that the session did not have, and succeeded.

**Cause:** `identifyInput` kept the size and hash from the first run.

**Fix:** A run with a grown file records its new size and hash. If the file grows during a run, the record is extended to the
file's current end before the first chunk beyond it is spooled. So every skipped byte is covered by the hash. A file that
is empty at the start now gets a record too.

**Tests:** `TestGrownFileIsIdentifiedByAllItsBytes`, `TestBytesAppendedDuringARunAreVerified`.

**Cost:** Appended bytes are read twice, and each extension syncs the manifest.
