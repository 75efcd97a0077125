# K1000: a paused SRT receiver discarded the packets in its socket

**Found by** an independent tester (a model). An agent or a node was paused for 13 s, while ffmpeg sent its last 1.5 s and closed. About 130 of 180 frames
were stored, and every program exited with 0. 39bfb1f has it too.

**Cause.** The timeouts of 10 s without a packet and 30 s without data included the pause. The first tick after it ran before the listener had read the socket.

**Fix.** Both exclude the delay of a tick. The first try still lost the frames on real processes: a packet that had waited in the inbox restored its time from before the pause.
A packet now counts from the tick that handles it.

**Test.** `TestStallOfTheReceiverIsNoSilenceOfTheCaller` fails without either part. The tester's script then stored all frames of 16 streams.

**Cost.** A dead caller is noticed later by the length of the pause.
