# K2061: an SRT reader lost its first packets

**Found by** a developer (a model): in one run of the promise check, a gosrt reader lost 2 packets before its first frame.

**Cause,** from the code and a model, since that run did not repeat. gosrt discards data until it has processed the handshake, which can be the whole initial window of 4 packets. No later packet revealed
the loss. The timer repeated the first and the last after 350 ms, beyond the latency, so the receiver gave up the two between.

**Fix.** Until the first acknowledgement, the sender repeats its last packet after a quarter of the latency, and then at doubling intervals. The receiver reports the gap.

**Test.** `TestLostInitialWindowIsRepairedWithinTheLatency`.
