# Stream keys

The shortest RTMP URL with a JWT exceeded the 128, 140 or 256 characters that cameras accept. A camera cannot
refresh a token, and it reconnects after `baton end`. The revocation list needs an expiry, and has a limit.

**Where the generation lives.**

| Option | Result |
|---|---|
| A field of the lease record | Costs no message. But a 42c205a node rewrites a record without the fields that it does not know, which revives every revoked key, or with an equality check invalidates the valid one. Not built. |
| The hash of a random key, in the record | Independent of signing keys, but has the same fault, and an unauthenticated connection would cost a quorum read. Not built. |
| A value register under its own name | It hashes to another shard, so a stream would need two quorums. Not built. |
| A value register on the record's acceptors | Chosen. The proposer selects the shard, and old acceptors store the value as bytes. |

With two upgraded nodes and three of 42c205a, an old node published and ended a stream after a reset. The revoked
key was still refused, and the new one worked.

**No added round trip.** A reset ends the session, so L4 refuses its reconnects, and those read nothing. A new
session reads the generation beside its two existing rounds. The first read alone is unsound, since a whole reset
can lie between it and the read of the record. The second alone lets a camera with a revoked key raise the promise
every few seconds, which costs the valid publisher its lease at its next record version.

Mistakes on the way:

- The resume token did not carry the checked generation, so every reconnect read it. All tests passed. The mutant
  that omits the end of the session survived, and showed why.
- A deletion first read the generation after the record. A timed script failed, and the reads are now concurrent.

**Deletion revokes the key,** because a name may pass to another creator. Issuing a key for a new name therefore
writes an empty, deleted record: otherwise `DELETE` would answer 404 and leave the key valid.

**Rotation.** Removing a signing key would mean reconfiguring every camera. A retired key verifies only stream keys.
Backend keys have their own section of the key file, so an old node fails to load it, and never takes one for an
admin key. Getting a key needs the action `keys`: a creator's publish token must not yield the key after a reset.

**Compact tokens.** `baton token` works without a node, so it cannot print a stream key. A publish token for one
stream is now binary, with 71 characters, and its URL has 113. It holds a digest of the name, so it can be
verified and revoked without knowing the stream.

**The record is the commit point of a deletion.** The first version raised the generation and then took an epoch. A delayed
`DELETE` could thus revoke the key of a later broadcast and be refused afterwards, and it took any deleted record above its
epoch for proof that it was a repetition, which left the key valid after a 204.

| Option | Result |
|---|---|
| Confirm the record before the raise | Narrows the window. A broadcast can still begin between the two. |
| Delete, then raise, then end the sessions in between | A camera reconnects within that window, and the stream exists again after the 204. |
| Revoke in the deletion's record, and then raise the register | Chosen. One Paxos decision refuses or applies both. An old node that drops the field finds the register raised. |

The same field lets acceptors refuse an old key without a promise, and refuse a repeated reset as they would its old key.
Both had cost the current publisher its lease, as had the fence that a `Hello` sends beside its `Prepare`.
