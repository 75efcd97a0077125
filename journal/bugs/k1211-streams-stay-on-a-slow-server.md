# K1211: streams stay on a slow server for over 1.5 s

**Open.** [Slow servers](../slow-servers.md) has the causes for CPUs and links, and [disk priority](../disk-priority.md) those for disks.

**Tests:** the scenarios "starved host in a storm" and "narrow inbound link" of `internal/testkit/performance` are expected to miss their targets.

A starved node now [ejects itself during a storm](../move-cascades.md) too, which halves the delay of its own streams. Those of the lost region whose standby it is remain 3 to 4 s late:
it reports their owner's silence after 1.3 to 1.5 s, and their takeover takes it 1.9 s more.

A trace of the clients in three seeds shows where that goes. The standby first answers the probe with `alive`, 0.45 to 0.7 s after the outage, so most clients wait 0.7 s more. `Resume` follows the move by 1 to 2 s.
The new owner then names a standby in the dead region, and the client leaves it at 3.4 to 5 s. [The standby's cost](../standby-cost.md) cannot help, since the host was healthy until the outage.
A client would need a second standby, or to keep the connection that it dials 0.7 s into the takeover.
In the model, [a second standby](../passing-lateness.md#a-second-standby) lowers the mean of five seeds from 2.7 to 1.6 s, but not the worst, and gains nothing elsewhere. A host that was starved before the outage now loses its standbys.
