# Open bugs of ownership

Independent testers and reviewers (models) found these. There was no time to try the fixes.

| Bug | Cause | Fix to try |
|---|---|---|
| K35: a dead encoder behind an agent stays `live` | Only a connection's end interrupts a broadcast. | e548b14 has an `idle` state. Released clients do not know that value. |
| K38: health names the wrong cause, and counts an outage as connected time | A takeover does not ask the old owner. The understated backlog is fixed. | The inquiry of e548b14. |
| K45: the last acked chunk is read late | Not traced. | |
| K47: a resume behind a large tail is slow | The tail is copied first. Since [K109](k109-takeover-awaits-old-owner.md), a slow unacked one is not. | |
| K202: a slow node's tail copy blocks a reconnect | A replica admits one copy of a large tail. | Let an encoder's takeover copy a tail of a few pages beside it. |
| K204: a refused end disconnects a publisher within a round trip of its first ack | It fences before it finds the first byte. | Ask the owner for its committed offset first. |
| K20: a reboot while a site is down blocks streams | A rebooted node cannot show that its disk was not rolled back (S3, L5). | |
