# K50: a takeover can outlast libsrt's connect timeout (partly open)

**Found by** a model that read direct-takeover.md. A direct encoder waits up to 20 s for its previous connection's backlog, and libsrt gives up after 3 s.

**Cause.** A caller is accepted only after its takeover, and SRT has no reply that extends the connect timeout.

**Options, none built.**

| Option | Flaw |
|---|---|
| Take over within 3 s | It fences the backlog, which is video that a node has received. |
| Accept first, and buffer until the takeover | The encoder can send everything, exit with 0 and connect to another node, which cannot see that buffer. The two inputs then commit in the wrong order, or one is refused and lost. |

Both replace a failure that the encoder sees with a silent loss. The second would need a queue of waiting connections in the stream's record.

**Test.** `TestKnownIssueSlowTakeoverFitsTheDefaultConnectTimeout`.

## Waits that were removed

An SRT caller [no longer waits](k290-absent-backlog.md) for an encoder that is only slow.

[K73's wait](k73-draining-socket.md) for frames that are still on the encoder's host also held a backup on another host, for up to 20 s.
If the primary was live on a link below its bitrate, an SRT backup with the default timeout could never connect. That wait is for the same
encoder's next connection, so the probe reply now has the encoder's address. From another address, an SRT caller ignores the estimate, and
an RTMP caller waits only for a busy link. Both still wait for all that the node has received.
See `TestCallerFromAnotherHostDoesNotWaitForASlowEncoder`.

**Cost.** Such a caller fences the unsent frames of an encoder that has closed, as in 39bfb1f.

An end, and an RTMP caller from the same address, still wait for a slow encoder. A ping would tell it from a closed one, but
[resets the closed socket](k64-rtmp-acknowledgement.md) and so loses its frames.

## The frames are kept

A replaced session now reads its encoder's estimated backlog, and keeps it as a [remainder](../direct-remainder.md). The choice of who waits thus decides only whether those frames are in the stream.
Those waits [remain](k1452-backlog-from-another-address.md). After three evictions a caller from any address counts as the same encoder, so that a single encoder gets no `conflict`.
See `TestReplacedEncoderDeliversItsBacklogBeforeItIsDisconnected`.
