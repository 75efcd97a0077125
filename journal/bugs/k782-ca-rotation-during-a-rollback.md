# K782: nodes refused their own disks after a CA rotation during a rollback

**Found by** an independent tester (a model). It is a regression of K58's fix, in a cluster that has no `cluster-id` yet.

**Cause.** Such a disk was marked only with the digest of the CA, and an earlier release updates no marker.

| Option | Result |
|---|---|
| Ignore a marker that is older than the last start | A `cp -r` of a foreign directory has such times too. |
| Ignore it once an earlier release has truncated the identity file | Any foreign disk that was rolled back becomes K58 again. |
| Also mark the disk with a digest of each signing key and the initial map | Chosen. |

**Cost.** A reinstallation by an earlier release, with the same addresses and signing key, counts as the same cluster. Its files
cannot be told from those of a CA rotation.

**Limit.** If the CA and every signing key are replaced during one rollback, the files are those of another cluster. The node refuses the
disk, and names the marker to create.

**Test.** `TestClusterWithoutAnIDFileIsIdentifiedAfterACARotationDuringARollback`.
