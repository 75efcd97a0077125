# K1552: a cluster that 0.3 created is refused a prefix with only its trimmed objects

**Open. Found by** a tester (a model), on real processes. The prefix had no marker, and only an object that 0.4 had uploaded for a stream
that was then deleted. After the upgrade the cluster reported a conflict, and archived nothing. Its segments kept three copies.

**Cause.** The descriptor is purged, the object has no metadata, and the epochs of all such clusters start at 1. Nothing distinguishes it
from an object of another cluster's stream of that name. After an accepted loss, the same holds for any cluster's earlier objects of 0.4.

**Rejected.** Claiming if every stream's first object is trimmed. A cluster with a mistyped prefix would then take that of a running 0.4 by deleting
a stream of the same name, and the sweep of 0.4 would delete its only copies. `TestClusterChangesNothingUnderAForeignPrefix` has that sequence.
A bound on the version in the segment's ID adds nothing, because versions restart with each epoch.

**Workaround.** Create the marker that the error names.

**Test.** `TestKnownIssueClusterOfRelease3ClaimsAPrefixWithOnlyItsTrimmedObject`.
