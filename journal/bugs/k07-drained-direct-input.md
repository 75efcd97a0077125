# K7: a drain or a long outage discarded received direct input

**Found by** an independent tester (a model). After a clean close, a drain kept 95 of 125 frames. So did a lack of quorum for
over 10 s.

**Cause.** A drain closed direct sessions at once, and refused their resume. After `resumeTimeout` a session dropped its
chunks in order to disconnect its encoder.

**Fix.** Disconnecting the encoder and giving up its input are now separate. A drain, or `resumeTimeout`, reads what the
socket holds and closes it. The session then keeps committing: during a drain until `drain_timeout`, and otherwise for the
120 s of the reconnect window. It gives up sooner if an attempt fails while another node waits to take over, because that
wait loses live video.

**Test.** `TestStoppingNodeCommitsTheDirectInputThatItHasReceived` and `TestDirectInputOutlastsALongLossOfTheQuorum`.
`TestDrainWaitsForEncodersAndClosesTheRest` asserted the immediate close, and now asserts the opposite. **Cost:** up to 256
MiB per node during an outage.

## The end of a drain, and the memory limit

The input was still only in memory, so the end of `drain_timeout` and the limit of 256 MiB lost it. A detached session now also writes it to a file in the data directory, and keeps only the header of a chunk
beyond that limit. The next start resumes the session from the file. During a drain, a session detaches after its first failed attempt. A full disk gets no spool, since its reserve is for the registers.

**Tests.** `e2e.TestDirectInputOutlastsTheDrainTimeout`, `TestDetachedInputOutlastsARestart`, `TestDetachedInputBeyondTheMemoryLimitIsReadFromTheSpool`.
**Cost:** one file and three syncs per detached session. **Still open:** a crash in the first 10 s without a quorum loses the input, as one with a quorum loses the chunks in flight.
