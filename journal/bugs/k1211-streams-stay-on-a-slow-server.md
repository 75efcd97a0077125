# K1211: streams stay on a slow server for over 1.5 s

**Open.** [Slow servers](../slow-servers.md) has the causes for CPUs and links, and [disk priority](../disk-priority.md) those for disks.

**Tests:** the scenarios "starved host in a storm" and "narrow inbound link" of `internal/testkit/performance` are expected to miss their targets.

A starved node now [ejects itself during a storm](../move-cascades.md) too, which halves the delay of its own streams. Those of the lost region whose standby it is remain 3 to 4 s late:
it reports their owner's silence after 1.3 to 1.5 s, and their takeover takes it 1.9 s more.
