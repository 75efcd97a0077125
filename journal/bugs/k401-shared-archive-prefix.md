# K401: two clusters on one archive prefix deleted each other's objects

**Found by** a tester (a model), on real processes. With `survives_site_loss`, a cluster lost its only copy of a stream within 20 s of
the start of another cluster that had deleted a longer stream of that name.

**Cause.** The sweep deleted every object whose name lay below its stream's `start_offset`. Nothing said whose prefix or object that was.

**Fix.** Two independent rules, in `prefixGuard`:

- A cluster uploads and deletes only while its marker is the only one under the prefix. It writes the marker only if the prefix has no
  segment or one of its own, and withdraws it if the next listing shows a second one.
- The sweep deletes only an object whose epoch lies between the cluster's minimum and that of the stream's record, and whose
  metadata has the cluster's ID ([K1550](k1550-sweep-trusts-overlapping-epochs.md)).

| Other option | Why not |
|---|---|
| One marker, written with `If-None-Match` | Some stores ignore the header, and the last writer would win silently. |
| Only the marker | Of two clusters that already share a prefix, the one that claims it would go on deleting the other's objects. So would a rebuilt cluster with the same ID. |
| Claim any prefix without a marker | A new cluster would take that of a running 0.4, whose sweep then deletes the newcomer's objects. |
| Only the metadata | Copying a bucket may drop it, and 0.4 wrote none. |
| The cluster's ID in every object name | 0.4 could not read new objects during an upgrade, and a change of a derived ID would hide all of them. |

**Tests.** `TestClusterChangesNothingUnderAForeignPrefix`, `TestOwnerOfASharedPrefixDeletesOnlyItsOwnObjects`, `TestClusterClaimsAPrefixThatHasItsObjects`,
`TestClusterWithdrawsAClaimThatRacesWithAnother`, `TestMarkersAndMetadataNameTheirCluster`.

**Cost.** One listing per minute on a node that uploads. The sweep no longer removes a late upload that precedes an accepted loss of records,
that follows a foreign object of the same stream name, or that 0.4 made. Its uploader still deletes it, unless that fails too.

**Limit.** A cluster that still runs 0.4 or earlier ignores the marker. Two clusters with the same ID file share a marker, so only the second rule separates them.
