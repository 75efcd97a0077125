# K31: withdrawn access lasted too long

**Found by** a model that read the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node honored a revoked token for 30 s | Only the revoking node sent a notice | Each node repeats it to a random node every second | `TestOtherNodesRepeatAMissedNotice` |
| It honored the token as long as it lacked that shard's quorum | Only a quorum read updated the list | After a failed read it copies the list from the notice's sender | `TestNodeWithoutAQuorumCopiesTheListOfAPeer` |
| It honored the token while cut off from every node that knew the revocation | A copy never expired | It refuses tokens after 30 s without a verification; [K22](k22-revocation-quorum.md) has the design and its cost | `TestPartitionedNodesStopAcceptingTokens`, `TestStaleRevocationsEndTokensButNoStreamKeys` |
| A reset key's standby could outlast the documented 50 s | A failed check was repeated after 30 s | After 5 s | `TestKeyMonitorRepeatsAFailedCheckEarly` |
| A peer of a removed CA stayed connected | Only handshakes verified certificates | A reload verifies every connection, and any handshake in progress | `TestVerifyPeersClosesOnlyUntrustedConnections`, `TestVerifyPeersCoversAHandshakeInProgress` |

A notice from every node to every other was rejected: 360,000 messages per revocation at 600 nodes. The 50 s stay, because a standby
gets no video, and its `Hello` is checked against the key.

**Cost.** One message per node and second, once any token has been revoked. The last step of a CA rotation redials the peer connections.
