# K1211: streams stay on a slow server for over 1.5 s

**Open.** [Slow servers](slow-servers.md) has the causes for CPUs and links, and [disk priority](disk-priority.md) those for disks.

**Tests:** the scenarios "starved host in a storm" and "narrow inbound link" of `internal/testkit/performance` are expected to miss their targets.
