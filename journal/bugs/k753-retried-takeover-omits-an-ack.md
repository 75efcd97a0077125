# K753: a retried takeover after a suspension omitted an ack

**Found by** an independent tester (a model), as a regression of [K35](k35-dead-encoder-behind-an-agent.md). An idle pipe delivered its last bytes just as its
broadcast timed out, and they were stored twice.

**Cause.** The takeover was retried, and recovered the waiting chunks from its own first proposal. `Resume` normally acks those, but this takeover
sends none. `Ended` then had the old offset, so the client sent the bytes again in a new session.

**Fix.** The owner acks what such a takeover recovers.

**Test.** `TestRetriedTakeoverOfASuspendedOwnerAcksWhatItRecovers`. The simulator now also requires that every byte is acked before `Ended`, and before the new epoch of a suspended owner. **Cost.** None.
