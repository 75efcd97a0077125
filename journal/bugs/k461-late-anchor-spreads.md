# K461: a late anchor delayed the following sessions

**Found by** an independent tester (a model), as a regression of [K36](k36-drift.md): sessions were dated up to 1.6 s after the ack of their first chunk.

**Cause.** A publisher without reports that starts with a backlog gets a late anchor, so its media ends in the future. T1 started the next session there, and that one the next.

**Fix.** Only a publisher whose backlog is known, because it is direct or reports, can delay its successor. For any other, a burst from a backlog and one
from a fast input have the same arrivals, so a true start and no overlap cannot both hold. The documented precedence of the later session applies.

**Test.** `TestUnreportedBacklogDoesNotDelayTheNextSession`. **Cost.** Such sessions can overlap again ([K540](k540-released-clients-overlap.md)).
