# K44: the manual omitted steps

**Found by** a review of the project (by a model).

| Omission | Fix |
|---|---|
| A stolen machine's other secrets | A runbook lists each. |
| `daemon-reload`, and a rollback | Both are in the upgrade. The systemd commands were not run. |
| nginx trusted only the cluster's CA | It trusts a bundle with the public ones. |
| Dead links in the release archive | `scripts/copy-docs` points them at the repository. `TestEveryLinkOfTheReleaseArchiveHasATarget` checks every link and anchor. |
| A transcoder that restarted at its offset lost frames | It restarts at its last keyframe's offset, which `format=chunks` gives. A parameter that finds it would be a new feature. |
| The discontinuity after a timeout; what `cluster add` compares | Stated. Its error already shows checksums of both webhook URLs. |
