# When a direct connection takes over

Three requirements conflict. A reconnect must not wait for the old connection to time out. What a
node received before a clean close must be committed, although the encoder may already be connecting
to another city. And two auto-reconnecting encoders must not evict each other forever. The rejected
options below were reasoned through, not built.

## Which encoder wins

| Option | Problem |
|---|---|
| Limit sessions per minute | Refuses 30 quick publishes, and a flapping encoder. |
| Count takeovers of an open segment | A flapping encoder leaves its segment open every time. |
| Identify the encoder by address or token | Cellular addresses change, and competing encoders share the token. |
| Count takeovers of a publisher that still commits | **Chosen.** One encoder does not keep sending on two connections. |

If the record has an open segment, the new node watches the committed offset. It takes over when the
segment is sealed, after 0.5 s without a commit, or at the first commit after 0.75 s.
The count travels in the session's annotation, so it needs no
table. At three, a newcomer is refused if commits continue for 2 s. The protection has no expiry,
which would only restart the evictions; it ends when the publisher is silent for 1.2 s.

The cost is that a fourth deliberate switch in a row, each within 120 s of the last, needs the
current encoder to stop first.

## When

RTMP takes over before it accepts the publish command. An unpaced ffmpeg sends a 1 s clip in
milliseconds, so with a later takeover two sessions could commit in the wrong order.

SRT does the same. It first took over at its first chunk, because gosrt delivered packets one latency
after they were sent; [media-ingest.md](media-ingest.md) says why that changed. The SRT results below
are from the earlier design.

## Results

Across five cities 20 to 120 ms apart, on a loaded machine:

| Case | Result |
|---|---|
| 30 RTMP publishes of 1 s, in real time and unpaced | Every frame, raw and through HLS |
| 30 SRT publishes at the default latency, and 18 at 3 s | Every frame, raw and through HLS |
| 75 MB unpaced, directly followed by another publish | 3,030 of 3,030 video frames |
| The node is cut off until its lease expires | Every frame over RTMP and SRT, with no discontinuity |
| The node is paused for 8 s, over RTMP | 360 of 360 video frames |
| Eight connections in a row, each left open and silent | All admitted |
| Two competing encoders | Three evictions, then a constant epoch |

## Waiting for a closed encoder's input

The first guess was that the 0.5 to 1.3 s of arbitration lets a closed connection finish. It does not
with slow disks or a long SRT latency, and `baton end` did not wait at all. At an SRT latency of 5 s,
an immediate `baton end` kept 166 of 346 audio frames, and an immediate second publish 253 of 391.

| Option | Problem |
|---|---|
| Wait while the owner has uncommitted bytes | A live encoder always has some. |
| The owner reports that the encoder has closed | An RTMP close is queued behind the backlog in the TCP buffers. |
| The owner reports whether it is blocked in a read | One sample can fall inside a read of the backlog. |
| The owner reports its total time waiting for input | **Chosen**; the others were not built. |

The total grows in real time for a dead or a live encoder, and hardly at all for a closed one. RTMP
counts the time in socket reads, and SRT the time with an empty receive buffer. Both callers poll until
it has grown by 250 ms or the owner has sealed. A reconnect polls during the arbitration, which is
longer. A resumable session is not polled. An encoder that sends faster than the cluster commits
cannot be told from a closed one, so the wait ends after 48 MiB or 20 s.

Two RTMP reproductions failed. A sync delay of 1 s exceeds the lease round timeout, so nothing could
publish. With 300 ms and 24 MB unpaced, `baton end` lost 7 and 53 of 346 audio frames, but a
reconnect lost none. The test therefore sends many small frames, which take more commit windows.
Without the wait, `baton end` then kept 805 of 1,724 audio frames, and the reconnect was refused with
`no_quorum` in three of three runs. With it, all four cases keep every frame.

## Stalls of a node or a disk

Two faults remained. With one sync of 2 s on every node, a competitor evicted a protected encoder in
2 of 2 runs, because arbitration took the lack of commits for silence. And a node that was paused
during an RTMP takeover woke, found a newer session, retried, and evicted it for a connection that
the encoder had abandoned.

Arbitration no longer watches commits. The probe for pending input also reports the offset that the
owner has read, and one watch answers both questions. Its clock is the owner's time waiting for input,
which stands still under backpressure and during a stall of the owner. The watch moved from the core
to `node/direct`. A resumable session is no longer watched, since it does not return once replaced.

| Option for the abandoned connection | Problem |
|---|---|
| Check the socket for a FIN | A lost link sends none. It is built, but is not sufficient. |
| An RTMP ping before the takeover | Not built: an encoder that ignores pings could never take over. |
| The connection's arrival time in the annotation | Not built: a node with a slow clock could never evict. |
| After a stall, or if the session has changed since the first read, treat the publisher as protected | **Chosen.** A live encoder that is refused this way must connect once more. |

The first disk test passed on the old code: it removed the injected delay after 200 ms, too early.
The SRT variant of the pause test passes on the old code too, since an SRT takeover is cancelled
1.5 s after the caller's last handshake.
