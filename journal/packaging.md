# Packages and playbooks

**Problem.** By the manual of 0.3, installing 600 servers takes 1,800 SSH commands, and rotating a key 3,600. The systemd unit had never run under systemd.

| Choice | Rejected | Why |
|---|---|---|
| A module of its own with nfpm and go-containerregistry | `dpkg-deb` and a container engine | The administration machine may have neither, and the product's `go.mod` stays free of both. |
| The package starts and restarts nothing | Debian's usual restart on upgrade | An unattended upgrade would restart all sites at once. |
| One unit, which names `baton` without a path | A second unit for `/usr/bin` | systemd searches `/usr/local/bin` first, so the rollback of 0.3 also works on top of the package. |
| Hosts come from `topology.yaml` | An inventory | A second list of 600 nodes would drift, and the order of restarts needs the sites. |
| A rotation is the manual's commands, each followed by `distribute.yaml` | A playbook per credential | Both rotations wait between steps for something outside the cluster: tokens that expire, and clients that get the CA. |
| The test boots four containers with systemd and sshd | A script in place of `systemctl` | That would not test the unit, its sandbox or the package's scripts. |

`upgrade.yaml` compares the running executable with the installed one, and not only the package's version. A run that was interrupted between the
installation and the restart is then completed by the next.

**Not run:** Docker, Grafana itself, and more than four hosts. [A later change](playbook-faults.md) added Docker and faults.
