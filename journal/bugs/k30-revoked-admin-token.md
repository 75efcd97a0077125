# K30: a restarted node accepted a revoked admin token

**Found by** a model that read credentials.md. While the revocation list's shard had no quorum, a node that had been down during
a revocation let that token drain, remove or declare nodes lost.

**Cause.** Membership requests are exempt from the wait for the list, because they can restore its quorum. They were checked
against the node's own disk only.

| Option | Result |
|---|---|
| Refuse them until the list is read | Not built. After a reboot of all nodes with one site dead, nothing could declare that site lost. |
| Read the acceptors' local values | Not built. Those may never be chosen. |
| Copy the pages of the other nodes | Chosen. A node's copy is always a chosen version, so it needs no quorum. |

**Fix.** Before a membership change, such a node asks every node for its copy, and checks the token again. It needs replies from a
majority of the map's acceptors, as the change does. Otherwise a partition that healed during the request would let the token through.

**Tests.** `TestRestartedNodeCollectsRevocationsWithoutAQuorum`, `e2e.TestRestartedNodeRefusesARevokedAdminTokenWithoutTheListsQuorum`.

**Cost.** Such a request takes 1 s longer if a node is down. Earlier releases do not answer, so during an upgrade it may have to go to one of them.

**Remains.** A revocation that no reachable node knows; see [K31](k31-missed-revocation.md). Status requests do not wait for the copies.

## A revocation that no reachable node knows

**Found by** a tester (a model): a node that had missed a revocation, and restarted alone, showed the cluster's status to the revoked token. Unverified copies could also admit a `declare-lost`.

**Fix.** Tokens have an `iat`. Without a verified list, a change needs the copies of a majority and a token of the last 15 minutes. A status request needs those copies, or a token that is also
newer than the node's start and its last verification. The age alone was the first idea, but it admits the tester's token, which was seconds old.

**Tests.** `e2e.TestIsolatedNodeShowsItsStateOnlyToTokensThatItCanTrust`, `auth.TestTokenIsRecentFor15MinutesAndNewUntilAVerification`.

**Cost.** During such an outage an operator needs the signing keys, which every node has, and a status request waits up to 1 s for copies. **Limit.** A token that is issued and revoked within those 15 minutes, on the other side
of a partition, still passes. Metrics and the reason of `/readyz` use the node's own copy, so that monitoring continues.
