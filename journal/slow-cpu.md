# Slowing a node's CPU in `baton bench`

## Problem

On separate machines, the slowest streams were on servers whose hosts withheld CPU time. No fault of `baton bench` reproduced that.
The fault must also apply to the server of an earlier commit, or two commits cannot be compared.

## Options

| Option | Why not |
|---|---|
| A busy loop in the node, set through its conditions file | Earlier servers lack it. |
| A cgroup quota | It needs root and a writable cgroup tree, and the node reads its quota, whereas a host withholds time unannounced. |
| Busy loops on the node's CPUs, as e548b14's `scripts/bench-shortage` had | The nodes must be pinned, and the factor depends on how many threads are runnable. |
| **SIGSTOP and SIGCONT from the harness** | Chosen. The other three were not built. |

A run lasts at least 2 ms, since waking a process takes 0.2 to 0.3 ms on a virtual machine. Each stop is computed from the measured
runs, so late timers do not change the ratio. The signals have their own mutex: `SetConditions` holds the node's while it waits for
a reply, which a stopped process never sends.

## Check

In virtual time the ratio is within 3% of the factors 1.5, 10 and 50, with one timer in 50 late by 20 ms. On real processes, tests check that a
busy loop gets no more than its share, and that the node is never stopped after the fault.

The node sees an idle host, not steal time or a run queue. The kernel's work for its sockets is not slowed.
