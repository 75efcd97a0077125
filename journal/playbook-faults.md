# Playbooks under interruptions and lost hosts

**Problem.** Ten bugs, K1680 to K1689, had one cause: a guard passed when it could not tell. The only test ran the playbooks once, without a fault, on one Ansible.

## Restarts

| Option | Result |
|---|---|
| `serial` with `any_errors_fatal` | Rejected: an unreachable host ends only its batch. |
| `serial`, and each batch asserts that the earlier hosts were ready | Rejected: it misses a host that dies after its batch, or before it. |
| Each batch asks its own nodes for the cluster's status | Rejected: the answer lags behind a failure. |
| One play with all hosts, which loops over the sites | Chosen. The task before each restart contacts every host. |

A host can still fail during that task, after its reply. No check can close that interval, which lasts one round of contacts and grows with the fleet. It first included the wait for other nodes (K2076).

**Cost.** Ansible visits each host three times for each site, or four times in an upgrade. With one visit fewer, 600 hosts in 30 sites, 50 forks and an `ssh` that only returns stored replies, each site took 46 to 48 s on
8 overloaded CPUs, 17 s of them to skip the restart on the other hosts. The first version returned each host's initial map of 80 KB, and had not reached its first site after 4 minutes. Hosts now return its hash.

## Replacing a node's files

| Option | Result |
|---|---|
| Keep the key at a renewal | Rejected: a leaked key would survive a rotation of the CA, and other files can mismatch too. |
| Exchange `/etc/baton` with a new directory | Rejected: a container's bind mount keeps the old one, and Debian 12's `mv` cannot exchange. |
| Each file is a link through `.current`, which one rename replaces | Chosen. Plain files become links one at a time, each to a copy of itself. |

## The test

Every task of five playbooks gets an interruption, and each remote one the loss of each of four hosts, on two versions of Ansible. Each case
then needs a second run. Real machines take about two minutes for a handful of runs, so these hosts are chroots. They have the real `dpkg`, maintainer scripts and `baton config check`,
and stubs for SSH, `systemctl` and the node's process. A callback plugin injects the fault at the start of a task, so no case depends on timing.

A stub would not test the unit or the package, so three tests keep their machines with systemd and sshd. One of them found what the stub had hidden: `systemctl enable --force` leaves
a link to a unit file that is gone. A third kind of test kills the hosts' scripts before each command that changes a file.

The readiness probe ignores what `baton.yaml` says of TLS and the PROXY header, since the restart may be the one that applies those settings.

A check of the restore test failed in a third of its streams, and looked like a missing copy. Its 100 random bytes often had the MPEG-TS sync byte, at which the publisher splits a chunk.

**Not run:** Docker 25 or later, Ansible 2.15 to 2.19, and a power loss that drops unsynced files of a host.
