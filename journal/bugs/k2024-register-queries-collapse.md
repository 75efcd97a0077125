# K2024: lease reads collapsed after a declared loss on saturated CPUs

**Found by** a tester (a model), in two of two runs. Status requests still got `no_quorum` 90 s after the publishers had stopped. `hasLaterWrite` had 46 and 85% of a node's CPU time.

**Cause.** Three things fed each other.

- The [paced backlog](k2022-paced-work-starves.md) of the repair grew for minutes, and then started.
- Each range query was compared with every write since its submission, so it cost more the longer the store's queue was. 0.4 has that too.
- Replies from the cache overtook the queued listings, which therefore looked lost. Each retransmission queued another query.

**Fix.** After 4,096 written keys a query is repeated without a comparison, and a listing has one query per round. The first trigger is fixed with K2022.

**Tests.** `TestQueryComparesABoundedNumberOfLaterWrites`, `TestRetransmittedListingQueuesNoSecondQuery`. With these fixes, two runs on three shared CPUs had no collapse, and neither had one with only K2022's fix, so no run isolates the other two.
Their declarations still took 113 s, or did not finish. In a traced run the repair queues were empty after 50 s, but the saturated nodes kept sealing segments whose third copies lagged, and a declaration waits for a count of 0.

**Cost.** A query that has waited for that many writes runs again within the node's event, on cached blocks.
