# One configuration for the fleet

## Problem

Each node had its own `baton.yaml`, written once with the defaults. A node from `baton cluster add` therefore had no archive: it reported ready, and failed archived reads without naming a cause. A bad value was found only at the next start, and stopped every node of a trial cluster in turn.

## Where the settings live

| Option | Result |
|---|---|
| A replicated cluster value | Not built. It cannot drift, but one mistyped retention age would delete data on all nodes at once, with no staged rollout. |
| One file, copied to every machine | Not enough: ports and disks differ between machines. |
| A shared file and overrides, from which each node's file is generated | Chosen. A machine still has one file, in the released format. |

The released manual told operators to edit the files in `cluster/nodes/`, and promised never to replace them. A generated file therefore has a checksum in its first line, and `baton init` replaces only a file that matches it. That also keeps new keys out of the files of nodes that are not upgraded, which would refuse them.

An operator who keeps editing those files would still get defaults on a new node. `baton cluster add` therefore compares the new node with the running ones, before it records the change.

## Finding differences

Nodes exchange the values, not a digest, so that `baton status` can name the key. They are requested once per boot of each peer, by the first status request, and add nothing to heartbeats. A released node skips the unknown message. It delays one status request by 1 s, and is then listed as unknown.

## One site's setting deleted other sites' streams

The shard's coordinator applied its own limits. One site with `max_age: 10s`, beside the fleet's 720h, deleted
9 of 30 streams that had no copy there. `survives_site_loss`, or another bucket, removed local copies in the same way.
A check of the cluster directory cannot see a file that was edited on its machine, so the nodes must decide too.

| Rule | Result |
|---|---|
| Every node must answer | Not built. One dead node would stop retention everywhere after the next restart, and disks would fill. |
| The median of the sites, as for clocks | Not built. A mistyped age would take effect halfway through its rollout, and a longer one only after half of it. |
| A limit applies only if all values are equal | Not built. It needs no new message field, but any rolling change suspends the old limit too. |
| The intersection of all known policies, once a majority of sites has answered | Chosen. The same 30 streams lose nothing. |

The price is that one node without a limit suspends that limit for all, so there is a gauge and an alert. A node whose
own policy deletes nothing sends no request. The others send one per boot of each peer. A reply of the second release has only
the printed values, and counts as agreeing if those are equal: treating it as "keeps everything" would have
stopped archiving until the last node was upgraded. Such a node still deletes by its own settings.

`broadcasts.timeout` is not part of the policy, since ending a broadcast deletes nothing.

## Validation

Of 32 variants of a shared file, as editors and people save it, 23 gave the same result, 6 were refused, and 3 had changed content. Two findings led to changes. An empty file silently reset every node to the defaults, and is now refused. The errors for a tab, a no-break space and a Markdown fence did not name the character.

The first comparison of sizes would have used their rounded text, under which 1 GiB and 1.04 GiB are equal. A size now has a unit only if that is exact.

## Load balancer

nginx repeats a failed `DELETE` on another node by default, which would hide an unknown outcome from the client. `deploy/nginx.conf` disables that.
