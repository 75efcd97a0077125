# K163: the window of repair grew with its own queue

**Found by** a simulator test. After an unrelated change had shifted the simulator's timing, appends to a node under repair
took 235 ms, against a limit of 192 ms. One of 40 seeds failed that way.

**Cause.** The inbound link's window includes the mean latency of its fetches, and most of that is their wait at the source,
which the window itself causes. It grew to 128 MiB in every seed, so the node could no longer slow the bytes that reached its
disk.

**Fix.** At most 300 ms of that latency counts. The window peaks at 26 MiB, and the worst of the 40 seeds has 192 ms. Sources
could report their wait exactly, but that needs a new field in every fetch reply.

**Test.** `TestRepairUsesSpareCapacityWithoutDelayingAcks`, unchanged. It showed the bug at b136c04, but does so in few
seeds. **Cost:** 2% of repair's throughput in that test.
