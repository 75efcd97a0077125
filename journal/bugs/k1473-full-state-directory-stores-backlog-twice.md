# K1473: a full state directory and a kill stored the backlog twice

**Found by** a tester (a model): 78 kB in 8 of 8 trials.

**Cause.** During a disk error the first `Resume` did not wait for the manifest, which a full disk still takes, so the next run sent the chunks in a new session.
An empty last chunk file also gave the spool an unknown age, which hid this in longer outages.

**Fix.** That `Resume` retries the disk at once, and waits. The age comes from the last file that has a record.

**Test.** `TestFullStateDirectoryRecordsTheFirstResume`. **Cost:** none.
