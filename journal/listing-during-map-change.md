# A listing got a false `no_quorum` during a membership change

**Found by** two independent testers (models), as a lead, and by seed 821 of the simulator once a repaired loss added a map version.

**Cause.** A search counts only replies under its own map version, and was not repeated.

**Fix.** A search that fails during a move, or that saw another version, is repeated every 200 ms for a bounded time.

**Test.** `TestListingSucceedsThroughoutAMembershipChange`. **Cost:** none.
