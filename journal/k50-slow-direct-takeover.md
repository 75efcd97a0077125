# K50: a takeover can outlast libsrt's connect timeout (open)

**Found by** a model that read direct-takeover.md. A direct encoder waits up to 20 s for its previous connection's backlog, and libsrt gives up after 3 s.

**Cause.** A caller is accepted only after its takeover, and SRT has no reply that extends the connect timeout.

**Options, none built.**

| Option | Flaw |
|---|---|
| Take over within 3 s | It fences the backlog, which is video that a node has received. |
| Accept first, and buffer until the takeover | The encoder can send everything, exit with 0 and connect to another node, which cannot see that buffer. The two inputs then commit in the wrong order, or one is refused and lost. |

Both replace a failure that the encoder sees with a silent loss. The second would need a queue of waiting connections in the stream's record.

**Test.** `TestKnownIssueSlowTakeoverFitsTheDefaultConnectTimeout`.

An SRT caller [no longer waits](k290-absent-backlog.md) for an encoder that is only slow.
