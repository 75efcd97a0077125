# Redirects of new sessions

**Problem.** Fixed partners need balanced owners, but DNS and load balancers send new sessions to a node whatever its load.
A redirect must not fail a start where the target is unreachable, as behind a firewall or a load balancer with private `client_url`s.

| Option | Result |
|---|---|
| `Refuse` with the code `redirected` (e548b14) | The connection closes. An unreachable target costs its dial, and then a second dial and TLS handshake elsewhere, because the redirecting node is listed last for 10 s. Not ported. |
| A `Session` with both a resume token and a target | It cannot loop, but an outlier would have to read the stream's record, and an overloaded node would refuse first. Not built. |
| **A `Session` with only a target, on a connection that stays open** | The client leaves once the target has sent a resume token. Any failure there, a refusal included, costs that one dial and at most four round trips plus 250 ms. |

Only a `Hello` with `accepts_redirect` is redirected, so clients of 3028b0d, other programs and RTMP or SRT input never are, and do not count toward a target's load.
A node redirects a connection once, and the Go client follows one redirect until its next `Resume`. Nodes of 3028b0d ignore the field, and are no targets.

Checked once with the binary of 3028b0d: its `publish`, agent and `read` against a redirecting node, directly and behind nginx; and new clients while one and two of four nodes were upgraded.

**`retry_after_ms`** replaced the client's backoff in e548b14, so refused sessions retried every 1 to 1.5 s for as long as an overload lasted. It is now a lower bound of that backoff.
