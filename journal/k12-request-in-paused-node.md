# K12: a delayed request without an epoch deleted a later broadcast

Found by a review of the project (by a model).

**Symptom.** A `DELETE` without `epoch` waited in a paused node. Its client repeated it elsewhere, the name was used again, and the
node then deleted the new broadcast.

**Cause.** The node took the stream's epoch when it ran the handler, and dropped the request only if the client had closed the connection.

**Fix.** After reading the epoch, the node refuses with `unavailable` if a stall of its process ended less than 1 s before the request
or its connection arrived, or since. A key reset without `generation` had the same mistake, and has the same check.

**No fix exists for a delay in a proxy or the network.** The node receives the same bytes at the same time as from a client that has
just sent them and means the later broadcast, so any rule that serves one serves the other. Only requiring `epoch` would help, and that
breaks every documented `curl`. `baton end`, `baton delete`, `baton key reset` and the Go client send the condition; no example ends or deletes.
A pause below 0.6 s is not detected either.

**Test.** `e2e.TestUnconditionalRequestThatWaitedInAPausedNodeIsRefused`.

**Cost.** An unconditional request just after a stall gets 503, and a reset without `generation` takes one more read.

**Test of the rest.** `e2e.TestKnownIssueDeleteThatAProxyDelaysErasesALaterBroadcast`.
