# K32: four properties of the credentials

**Found by** a model that read the journal and the manual.

| Property | Does it let someone in? |
|---|---|
| Every node holds the keys that sign admin tokens | Only someone who has a node's files. Its certificate already lets them write any chunk or register, and change the map, through the peer protocol, so a public-key signature would protect nothing. The runbook for a stolen machine now replaces every secret. |
| RTMP and SRT send the key in clear | Only someone who reads the path. The protocols carry it so, and an encoder offers nothing else. Both listeners are off by default; RTMPS and the agent encrypt it. |
| The agent's listener takes no token | Only a host that reaches the address that its user chose. The manual uses loopback, and any other address gets a warning. SRT can require a passphrase. RTMP on an untrusted network did let anyone in, and can now require a token. Refusing such an address without a secret was rejected: the released manual allows it on a trusted network. |
| A resume token with an unknown signature continues a session | No. The client needs a publish credential for that stream, with which it could replace the session anyway. Only the session ID and the attempt are used. The ID has 64 random bits, no status or event shows it, and the record refuses any but the current one. |

**Test.** `e2e.TestAgentWithATokenAdmitsOnlyEncodersThatHaveIt`. **Cost:** none.

## An agent that the internet can reach (fixed)

**Symptom.** `--listen rtmp://0.0.0.0:1935` for an encoder on the LAN also admitted every host on the internet, if the agent's host had a public address or a
forwarded port. Such a host published with the agent's credential. SRT did the same.

**Fix.** Without a secret, the agent admits only loopback, private, link-local and RFC 6598 addresses, and the subnets of its interfaces. The released commands
listen on loopback, and a trusted LAN or VPN has such addresses. With the real binary, ffmpeg from 203.0.113.5 stored 60 frames before, and now gets `forbidden`, over both protocols.

**Tests.** `TestEncoderFromTheInternetNeedsASecret`, `TestOnlyPrivateAndDirectlyConnectedAddressesAreLocal`, `TestListenerWithoutASecretIsRestricted`.

**Cost.** An encoder with a public address behind a router now needs a secret, even in a trusted network. The refusal says how to set one.

**Open.** Any host of those networks is still admitted, as is one behind a proxy that replaces its address. The agent cannot tell a trusted LAN from another, and the released manuals allow one.

