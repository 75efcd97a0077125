# K22: a restart needs the revocation list's quorum (open)

**Found by** a model that read credentials.md. A node that restarts while one particular shard has no quorum serves no stream.

**Cause.** Its copy of the list may lack a confirmed revocation, and only a majority of that shard can rule that out.

**Options, none built.**

| Option | Flaw |
|---|---|
| Trust a copy that the witness has verified | A revocation may have been confirmed while the process was down. |
| Take the list from a running peer | That peer may have missed the notice, and been cut off since. |
| Store each revocation on a majority of every shard | One blocked shard would then prevent every revocation, and earlier releases would not do it. |

The first two would accept revoked tokens, so the rule stays.

**Test.** `TestKnownIssueRestartNeedsNoQuorumOfTheRevocationList`.
