# K1463: an end cut off a backlog without a word

**Found by** a tester (a model). On a slow uplink, `baton end` succeeded at once with 173 of 300 frames stored, although the owner had the publisher's report.

**Fix.** The node asks the owner before it ends the stream, with the request that the status uses, and adds `Baton-Cut-Backlog-Ms` to its 204. `baton end` prints a warning.
A body would need the status 200, which programs for 0.4 may take for a failure.

**Test.** `TestEndSaysThatItCutOffABacklog`. **Cost:** two more round trips between nodes, or 0.5 s with a silent owner. **Limit:** a publisher that is offline has reported nothing.
