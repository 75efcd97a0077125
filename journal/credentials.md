# Tokens, revocation and certificates

A takeover has no time for a lookup, so every node verifies a token from memory.

**HS256, not a public-key signature.** Nodes already need a shared secret for resume tokens and HLS
URLs, and a compromised node can write through the peer protocol anyway. One key file serves all three.

**The revocation list** is one compare-and-swap value in the lease layer, with a copy on each node,
a notice after each change, and a poll every 30 s.

The first version admitted clients once its first read of the list had succeeded *or timed out*, so
that a restart would not depend on one shard. That was wrong. The end-to-end test kills every node and
erases one disk; under the race detector, in one of two runs, a restarted node was ready and accepted
the revoked token. A node now refuses streams and fails `/readyz` until a read succeeds. The cost is
that a node which restarts while that shard has no quorum stays out of service. Cluster requests
are exempt, because `declare-lost` is how the quorum comes back.

**Peer handshakes** took 1.45 to 1.51 ms of CPU for both ends with Go's default hybrid key exchange,
and 0.95 to 1.17 ms with X25519 alone (three runs each, in memory, on a loaded machine). A real node
makes about 600 per start, so the default stays.
