# K1684: Debian's Docker could not load the image

**Found by** a tester (a model).

**Cause.** Docker 20.10 reads only the format of `docker save`, and the archive was only an OCI layout. No test ran Docker.

**Fix.** The archive also has a `manifest.json` that names the same blobs.

**Test.** `TestManualCommandsRunNodesInDocker` runs the manual's commands on Docker 20.10. It replaces only the version, and a descriptor limit above its own. **Cost:** none.
