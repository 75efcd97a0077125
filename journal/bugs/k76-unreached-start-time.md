# K76: a start time that was not reached returned earlier bytes

**Found by** an independent tester (a model): 20 of 20 reads of a live stream from an hour ahead had 50 to 75 KB.

**Cause.** The lookup returned the committed offset as a pending position, and the read then resolved a later end.

**Fix.** A pending start also ends the cursor. A playlist had the same gap between the lookup of a pending `end_time` and its build,
so it repeats that lookup afterwards.

**Test.** `TestStartTimeThatIsNotReachedGivesNoBytes`. **Cost:** a second lookup for a playlist whose `end_time` is not reached.
