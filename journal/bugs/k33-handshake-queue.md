# K33: new connections could take a node from other clients

**Found by** a model that read handoff-traces.md: new connections took half of a node's CPU time.

**What stopped others.** Handshakes waited in arrival order, for at most 3 s. One host without a token could keep that queue full, and
every other client's handshake then failed or waited for seconds.

**Fix.** Sources take turns: an IPv4 address, or an IPv6 /64. A limit per source was rejected, since a carrier's NAT or a load balancer is one source.

**Test.** `TestOneSourceCannotExcludeAnotherFromHandshakes`. **Cost:** while handshakes queue, the clients behind one address share one turn.

**The CPU time** is unchanged. It stops nobody: the share falls to a fifth above 90% utilization, and in the earlier
[measurement](../handoff-traces.md#too-many-small-streams) 593 to 596 of 600 established streams were served during 1,600 new connections
on one CPU. Accepting and closing a TCP connection precedes any admission, so only a firewall can limit that.
