# K1487: loss reports made an SRT sender repeat its window every millisecond

**Found by** a tester (a model). It was found by reading the code.

**Cause.** The interval between the retransmissions of a packet was the round trip that the reader reported, which could be 0.

**Fix.** After four requested retransmissions the interval doubles from 10 ms, so a packet is repeated about 13 times in 10 s and not 5,000. One report visits each packet of the window at most once.

**Tests.** `TestLossReportsRepeatAPacketABoundedNumberOfTimes`.

**Cost.** At a loss of 20%, one packet in 3,000 is repeated later.
