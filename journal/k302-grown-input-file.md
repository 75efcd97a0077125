# K302: the new part of a grown file was not identified

**Found by:** an independent tester (a model), from the code.

**Symptom:** A file was interrupted, grew, and was interrupted again. A third run, with another file that had the same
original prefix, skipped bytes that the session did not have, and succeeded.

**Cause:** `identifyInput` kept the size and hash from the first run.

**Fix:** A run with a grown file records its new size and hash. Bytes that are appended during a run are still covered
only from the next run on.

**Test:** `TestGrownFileIsIdentifiedByAllItsBytes`.

**Cost:** A grown file is read once more.

`TestKnownIssueBytesAppendedDuringARunAreSkippedUnverified` shows what remains.
