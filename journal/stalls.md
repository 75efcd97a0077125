# Timeouts after a stall

Several end-to-end tests had each failed once on a busy machine. To reproduce that, a script sent
SIGSTOP to the whole suite (tests, nodes and encoders) for 1.3 s, after every 2.5 to 7.5 s of running, as a
host does that takes the CPU from a virtual machine. Seven tests failed in one run.

The cause was the same: a timeout that expires during a stall is handled before the input that
waits in the sockets, so the process blames its peer for its own pause.

| Symptom | Change |
|---|---|
| `no_quorum` for a direct encoder, and a 5xx status for a playlist | After 600 ms without a timer, `host.Loop` postpones timers once, by 250 ms. |
| A competing encoder evicted the protected one | The probe counts silence in ticks, and retries a failed snapshot. |
| The agent replaced an encoder that was sending | It counts silence in polls. Replacing an open, silent connection now takes at least 0.5 s. |
| An RTMP encoder got a TCP reset instead of the error | The wait for its close is counted in steps. |
| Not observed: a stall counted as a wait for input, so a takeover could discard a closed connection's backlog | `media.Stopwatch` counts at most 100 ms per reading. |

The changes were measured only together: none of the seven tests failed in five further runs with stalls
of 1 to 2 s. Another test failed once: a stall of 1 s and a slow disk together exceeded the takeover's
1.5 s. A direct connection now retries such a takeover, as the client does.

Options that were not built:

- Longer timeouts. They would slow every failover, and the refusal by a node without a quorum.
- A loop clock that excludes stalls. It would also cover a takeover that needs several more round
  trips, but a resumed node would underestimate the age of leases and of everything that it has cached.

The tick count of the probe and the stopwatch's cap were later replaced: `stall.Detector` now serves
the loop and the stopwatch, and the probe has no clock of its own. See
[direct-takeover.md](direct-takeover.md#stalls-of-a-node-or-a-disk).

## Input lost after a clean close

With stalls of 1 s and a sync delay of 300 ms, `TestInputBeforeACleanCloseIsCommittedBeforeAFence/rtmp`
lost uncommitted input twice, and kept 775 of 1,769 and 336 of 1,724 audio frames. In the first case
the next connection fenced a closed one that still had a backlog, so `WaitForPendingInput` had returned
early. The code showed three ways, and which one occurred is not established:

| Early return | Change |
|---|---|
| The old session had lost its lease. This was the first guess, but the log's epochs exclude it here. | Its node keeps answering for 1 s, and is asked even after a takeover has sealed its segment. |
| The first probe timed out after 0.5 s. | It waits 2 s for a node that heartbeats show as reachable. |
| The durations of a backlog's many reads added up to 250 ms of waiting. | Only consecutive polls with a wait count. |

Afterwards, 31 of 36 runs with the same stalls kept every frame. In the other five ffmpeg exited with an error.

## A zombie that writes no chunk

One run did not count a resumed zombie's writes as fenced. That did not recur in 24 runs, so the
cause is inferred from the code. If a zombie has no uncommitted chunk and handles
its encoder's disconnect first, it sends no append, only a seal. The acceptors rejected that, but
nothing counted it. `baton_fenced_writes_total` now does.

## Timers that must count stalls

Once `AfterFunc` counted only running time, a pause of 25 s delayed a broadcast timeout of 45 s to 66 s on real nodes. Release 3 took 45 s.
The coordinator compares due times that include stalls, so its overdue timer also suppressed every request for an earlier inspection of that stream.
That timer and the acceptors' fallback now use `AfterElapsed` (`TestPauseDoesNotDelayTheBroadcastTimeout`).
