# K1542: on a slow link, the uploads of a backlog timed out together

**Found by** a tester (a model), on real processes. Five nodes shared 10 Mbit/s to the store. In 200 s the full link gave 3 objects of 12 MB, and 60 failures.

**Cause.** An upload had a deadline for its payload at 256 KiB/s, and each node ran four whatever their rate. A retry starts again.

**Fix.** An upload fails only after a time without progress, which the HTTP transport reports. That time is 10 s, plus what a socket's buffer needs at 32 KiB/s.

**Test.** `TestUploadTimesOutOnlyWithoutProgress`.

**Cost.** A silent store fails an upload of 4 MiB after 138 s instead of 26 s, and one of 128 MiB after 138 s instead of 9 minutes.
