# K1685: a reload turned off a container's restart policy

**Found by** a tester (a model). After `docker kill --signal HUP`, a crashed node stayed down.

**Cause.** For a container without a stop signal, Docker takes any `docker kill` for a manual stop.

**Fix.** The image sets `StopSignal`.

**Test.** `TestManualCommandsRunNodesInDocker`. **Cost:** none.
