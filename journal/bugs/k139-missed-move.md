# K139: a member that missed a move could not vote

**Found by** an independent tester (a model). A node was cut off during a drain, and returned after another site had failed. 10 of 20 streams
were blocked. The same held for a process that was stopped throughout the move.

**Cause.** It entered the new group as if its disk were empty, and L5 awaited the dead site.

| Option | Result |
|---|---|
| Start no move with a silent member | Rejected: no change could finish while a site is down. |
| Join if this boot has caught up in an earlier group | The first fix. It did not cover a stopped process. |
| Trust a stored catch-up in an earlier group | Unsafe. A boot that the witness missed may have joined too, also with incarnation 0, and the old group's incarnations are deleted. |
| The handover admits one disk per member (W4) | Chosen. It replaces the first fix. |

**Fix.** A handover reads a majority of the old group, so it knows each member's latest incarnation there. It stores that, and the base boot that
the move names, with the marker. A member whose verified disk matches joins under W3, and copies the state from one member that has the marker.
The admission carries over further moves until the member registers an incarnation.

**Limit.** A member that has also *rebooted* needs L5, as it does without any move ([K20](k20-reboot-during-an-outage.md)). The former
expected-failure test did that; `TestMemberThatMissedAMoveReplacesAFailedSite` requires that such a member does not vote. A handover by an
earlier release admits nobody, so L5 applies.

**Tests.** Model J, with four mutants: exhaustive for four groups and two disks, and once for three disks (40.8 million states).
`TestMemberThatWasStoppedDuringMovesReplacesAFailedSite`, `TestDiskThatMissedABootIsNotAdmittedToALaterGroup`,
`TestNewMemberThatMissedTheMoveJoinsOnlyWithTheNamedBaseBoot`, and 1,500 seeds of `TestChangesUnderRandomFaults`.

**Cost.** Up to 90 bytes in each report of a shard that has moved.
