# K422: the eighth discontinuity of a backlog was dated by its delivery

**Found by** an independent tester (a model): 5 of 13 clips were empty.

**Cause.** A list has 7 such chunks, and the next came up to 1 s later. A segment also kept only 16 anchors, and a backlog can deliver more before it rolls.

**Fix.** Each connection that carries such a chunk first carries a report for it. The node merges the lists, since connections overtake each other,
and drops none for its rate. A segment keeps up to 64 anchors if they are 2 s apart; a live publisher rolls it long before.

**Tests.** `TestEachDiscontinuityOfABacklogKeepsItsWriteTime`, `TestBacklogOfManyDiscontinuitiesKeepsItsTimesInTransit`.
**Cost.** One frame per discontinuity and connection. Early data stops at a discontinuity until `Resume`.
