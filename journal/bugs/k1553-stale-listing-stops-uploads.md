# K1553: a store with stale listings got no uploads

**Found by** a tester's script (a model), whose store answers every listing with no objects. 0.4 archived to it.

**Cause.** After writing its marker, a node required the next listing to show it. That gave no safety: a stale listing can show
one cluster's marker and still omit another's.

**Fix.** A successful write counts as the marker. A listed marker of another cluster still makes the node withdraw it.

**Test.** `TestClusterUploadsWhileListingsOmitItsMarker`.

**Cost.** On such a store, two clusters can both upload until a listing shows a marker. Neither deletes the other's objects.
