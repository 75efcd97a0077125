# K1524: a Node.js program that blocked between writes never connected

**Found by** a tester (a model), as a regression of [the timeouts by elapsed time](../browser-publisher-losses.md). With 6 s of synchronous work between writes, nothing was acked until the program was idle.

**Cause.** A write ran the timers before the event loop had read the sockets, so each dial had timed out although its node had answered.

**Fix.** In Node.js, whose timers are never throttled, a gap between two reads of the timeouts' clock counts for at most 200 ms.

**Test.** "a program that blocks between writes keeps its dial". The tester's script passes.
