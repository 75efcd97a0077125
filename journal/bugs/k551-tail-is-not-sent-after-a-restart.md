# K551: a tail was not sent to a replica that had just restarted

**Found by** the simulator, in 1 of 1,500 random seeds: 713196686980 at 04933d9.

**Symptom.** One site crashed, and a node of another restarted at the same moment. A `Hello` on the owner, 0.3 s later, got no
reply within 2 s. No acked byte was lost.

**Cause.** The owner had just rolled, with 20 KB of the closed segment in flight to the earlier boot. A closed writer sends no further append that the new boot could reject,
so those bytes filled the link's window for third copies until the 3 s timeout. They also made the link look more silent than that to the dead site, so the restarted
node got the third copy of the tail, and the dead one the second.

**Fix.** A closed writer fails a replica whose heartbeats are from another boot. Sending all three copies of a tail at live priority was rejected: it would leave
the same delay for rolls, and add to a storm.

**Test.** `TestClosedSegmentFreesTheLinkToARestartedReplica`. With the same check applied to 04933d9, the seed resumes in 0.31 s.

**Cost.** None.
