# K1632: `broadcast.resumed` had another epoch than the next chunk

**Found by** the simulator, in seed 900819935660 of 0.4.

**Cause.** A takeover copied a tail, and a competitor fenced its first proposal before the votes arrived. A retry moves the event to its own epoch only after a failed round,
since a late grant would still have released it. That is the case which [K466](k466-remaining-checker-flags.md) left. The oracle allowed for it, but not behind a tail.

**Fix.** A fence withdraws the proposal as a failed round does: a late grant releases no event, and the retry moves it. After a write-back the event still keeps its epoch, as the manual allows.
The oracle's exception for that now covers a tail, and also requires that the first chunk at the event's offset has the retry's epoch.

**Test.** `TestTakeoverThatIsFencedBeforeItsGrantMovesItsEvent`. **Cost.** If the retry fails too, a successor releases the events, as after a lost grant.
