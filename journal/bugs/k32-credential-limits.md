# K32: four properties of the credentials

**Found by** a model that read the journal and the manual.

| Property | Does it let someone in? |
|---|---|
| Every node holds the keys that sign admin tokens | Only someone who has a node's files. Its certificate already lets them write any chunk or register, and change the map, through the peer protocol, so a public-key signature would protect nothing. The runbook for a stolen machine now replaces every secret. |
| RTMP and SRT send the key in clear | Only someone who reads the path. The protocols carry it so, and an encoder offers nothing else. Both listeners are off by default; RTMPS and the agent encrypt it. |
| The agent's listener takes no token | Only a process on the same machine. Any other address needs a token (RTMP) or a passphrase (SRT). |
| A resume token with an unknown signature continues a session | No. The client needs a publish credential for that stream, with which it could replace the session anyway. Only the session ID and the attempt are used. The ID has 64 random bits, no status or event shows it, and the record refuses any but the current one. |

**Test.** `e2e.TestAgentWithATokenAdmitsOnlyEncodersThatHaveIt`. **Cost:** none.

**Tried and removed.** Without a secret, the agent admitted only private addresses and the subnets of its interfaces. An independent tester (a model) showed that this refused
trusted networks, which the released manuals allow: IPv6 hosts on one link with /128 addresses, two subnets of a site with public addresses, and a point-to-point VPN.
An address does not show whether its network is trusted.

**Choice.** 3028b0d only warned, because its manual allowed a trusted network. A warning admits the encoder all the same, so the agent now refuses to start. Unlike the attempt above,
that judges no peer: every one of those networks works once both ends have the secret, and the error shows the URL. A host name is resolved once, and the agent listens on the address that it checked.
Tests: `TestListenBeyondLoopbackNeedsASecret`, `TestListenOnLoopbackNeedsNoSecret`, `e2e.TestAgentRefusesAWildcardAddressWithoutASecret`.

## The agent admitted every local user (K32b)

**Found by** a tester (a model): another user's ffmpeg published through an agent on loopback, with the owner's credential.

**Fix.** Without a secret, the agent finds the encoder's socket in `/proc/net`, and admits only its own user and root. A closed socket shows the ID of root, so it counts for no one.
**Test.** `agent.TestListenerWithoutASecretAdmitsOnlyItsOwnUser`. **Cost.** One listing of the sockets per connection. **Open.** macOS and Windows have no such file, and the RTMP secret is still sent in clear.
