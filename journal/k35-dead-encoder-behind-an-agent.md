# K35: a dead encoder behind an agent stays `live`

Open. **Found by** an independent tester (a model). The encoder dies, its agent keeps running, and the stream stays `live` with no event.

**Cause.** Only the end of a connection interrupts a broadcast, and the agent's connection stays open.

**Not tried**, for lack of time. The withdrawn commit e548b14 has an `idle` state, but released clients do not know that value.

**Workaround.** Watch `publisher.bits_per_second`.

`e2e/knownissues/testdata/network/k35_dead_encoder_stays_live.py` shows what remains.
