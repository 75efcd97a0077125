# K830: lookups slowed a scrub pass

**Found by** the simulator: seed 5004277, one of 12,000. A pass over 433 copies was at 86% when its limit of 83 s ended. Nothing was lost.

**Cause.** The scrubber waited 100 ms *after* each visit, and a visit to a corrupt or unlisted copy takes several quorum round trips.
In 292 visits it spent 29 s waiting, 26 s on listed copies, many of them corrupt, and 24 s on unlisted ones. The placement change of
[K20](k20-reboot-during-an-outage.md) only changed the seed's schedule.

| Option | Result for that seed |
|---|---|
| Skip the lookup of a copy that the sweep has deleted | Saves up to 22 s, and still exceeds the limit. |
| Count the 100 ms from the start of a visit | Passes. Chosen. |

Each was enabled only for the node's last boot, to keep the earlier schedule.

**Test.** `TestScrubVisitsTenCopiesPerSecondDespiteReadLatency`. **Cost:** none; both documented rate limits hold.

**Limit.** Visits are sequential, so a pass in which most copies need a lookup stays below 10 copies per second.

## A declaration trusted a copy that nobody had read

**Found by** a tester (a model), on real processes. One bit of a segment with two copies flipped, and the other holder was declared lost without an override. A read stopped at 475,000 of 1,000,000 bytes.

**Cause.** Reports and audits consult only the index, and the scrubber may need a day.

**Fix.** A declaration first has each copy read that would become the last, those of open segments included. See [the decision](../declaration-obstacles.md), with the cost.

**Tests.** `TestDeclarationReadsTheCopyThatWouldBecomeTheLast`, `TestDeclarationReadsTheCopiesOfABlockedOpenSegment`, and the model's mutant `noReadOfLastCopy`.
