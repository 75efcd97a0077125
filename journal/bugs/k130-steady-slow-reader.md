# K130: a steady reader above the minimum rate was disconnected

**Found by** an independent tester (a model): 8 of 8 readers at 96 kbit/s were cut off after a fast start.

**Cause.** Each write had 30 s, but Linux wakes a writer only once a third of the send buffer, of up to 4 MB, is free.

**Fix.** Streaming replies set `TCP_NOTSENT_LOWAT` to 64 KiB, and write 128 KiB at a time. Rejected: repeating a write that timed out
while bytes are acked, because crypto/tls cannot continue after a timeout.

**Test.** `TestWriteDeadlineCoversAtMost256KiB`. **Cost:** a fast reader causes more wake-ups. A stalled one holds less kernel memory.
