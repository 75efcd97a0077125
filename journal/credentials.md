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

**Pages.** One value held 2,000 entries, and the rotation that its error advised freed none.

| Option | Result |
|---|---|
| A larger value | 500,000 entries are 16 MB, which each node would read every 30 s. Not built. |
| Prune the entries of a key that this node lacks | A node with an outdated key file would prune live entries. Not built. |
| A separate directory of pages | A starting node would need the quorum of a second shard, even with no revocation. Not built. |
| Overflow pages per signing key, referenced from the first value | Chosen. Below 2,000 entries nothing changes, older nodes keep the references, and a new key has its own limit without any deletion. |

**A resume token can outlive its key** in a spool. Keeping retired keys for resume tokens would trust a
leaked key, and starting a new session could repeat committed bytes. The node instead discards
everything that the signature protected (epoch, segment hint, admission time), and lets the lease
record decide whether the session ID is the current one.

**Peer handshakes** took 1.45 to 1.51 ms of CPU for both ends with Go's default hybrid key exchange,
and 0.95 to 1.17 ms with X25519 alone (three runs each, in memory, on a loaded machine). A real node
makes about 600 per start, so the default stays.
