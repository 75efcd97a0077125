# RTMP, SRT and MPEG-TS input

## One path

Standard input must be stored unchanged, so its keyframes have to be found in place. That scanner
also serves SRT, and RTMP is remuxed to MPEG-TS and fed to it, so marks, wraparound and
discontinuities are decided in one function for three inputs. It reads NAL unit types up to the
first slice, because `random_access_indicator` is optional. It holds bytes only while their chunk
is undecided, and for at most 200 ms.

HLS omits what lies between a discontinuity and the next keyframe. Three rules follow: audio before
the first frame joins that frame's chunk; a codec change is marked at the next keyframe; and a step
of 1 to 10 s counts as a gap only if it ends at a keyframe.

## SRT loses its tail at a clean close

gosrt discards its latency buffer when the shutdown packet arrives. With a latency of 2 s, 0 of 50
acknowledged frames were delivered.

| Option | Outcome |
|---|---|
| Latency 0 | Not built. The caller can raise it, and it leaves no time for retransmission. |
| A UDP proxy that delays the shutdown packet | Not built. gosrt takes no `PacketConn`, so every packet would cross the kernel twice more. |
| Our own receiver on gosrt's packet codec | Rejected at first, since we would own a handshake and loss recovery. Built later; see the next section. |
| Block in gosrt's `Logger` until the buffer is read | Built first. 50 of 50 frames, in 45 lines. |

gosrt logs the shutdown packet on the connection's own goroutine just before it closes, so the wait
delays no other connection. That order is not a documented contract.

ffmpeg's 1 s publishes still came up 2,632 to 3,948 bytes short of 742,788. A relay counted the
bytes on the wire in three more runs: 742,788, 740,156 and 738,840, each equal to what was stored.
The sender discards them; with `linger=5` none were missing.

## SRT without a playout delay

gosrt's connection holds every packet for the latency, and that cannot be turned off. A connection
therefore took over at its first chunk, one latency after its handshake. With a latency of 8 s,
`baton end` directly after a 1 s publish failed with `not_found`.

| Option | Outcome |
|---|---|
| Refuse the session if the stream was ended since the handshake | Not built. It discards video that arrived before a clean close. |
| Keep gosrt, and take over before accepting the caller | Not built. The caller's 3 s connect timeout would have to cover the previous connection's latency, and a new owner would look silent for its own, so two encoders could evict each other forever. |
| Our own receiver on gosrt's packet codec and encryption | **Chosen.** A recorder needs order, not timing. |

A packet now waits only for an earlier missing one, and the caller is accepted after the takeover.
The minimum latency rose from 250 ms to 1 s, since it no longer delays anything else. The cost is
about 350 more lines, no FEC or version 4 handshake, and a takeover that must fit in the caller's
connect timeout. On an overloaded machine, evicting a live encoder exceeded 3 s in two of three runs.

Two wrong guesses:

- *An inbox of 4,096 packets per tick is ample.* An unpaced ffmpeg with 10,000 small frames lost two
  thirds of them in a loaded run, probably there. The inbox now holds the flow window that the handshake announces.
- *Every loss is recovered.* libsrt leaves retransmission to the receiver's loss reports, so the last
  packets before a close stay lost. The lossy-link test spares them.

## SRT losses without a lossy link

One test run lost 35 packets on loopback. Its output was not kept, so the cause is inferred: reading
libsrt 1.5.1 against our receiver showed three defects, and a stall of 1 s can trigger the first two.

| Defect | Change |
|---|---|
| We announced `TLPKTDROP`, so the caller discarded packets older than the latency, even unsent ones. | The flag is clear, except for gosrt, which refuses that. |
| The wait for a retransmission ran on wall time, so it could expire in a stall or an outage. | It counts only ticks with a packet from the caller. |
| After a flow window of 0, the caller did not resume, and the connection failed 30 s later. | The last 16 packets of a full buffer are acknowledged one per tick. |

Wrong guesses:

- *One rising acknowledgement wakes the caller.* One of two runs still hung: libsrt schedules its sender before
  it applies the new window. With one per tick, 16 of 16 runs passed.
- *Any outage is now recovered.* With 10% loss, an outage of 1.5 s and a caller that was limited to 6 Mbps,
  losses fell only from 866 packets to 473: the retransmissions must still fit in the latency. At 2 Mbps
  without that limit, none were lost.

## gortmplib's ServerConn

Its `Reader` waits for 2 s of media. The plan was to use `ServerConn.Read`, but that decodes each
AMF0 message recursively before the caller sees its size. Given 10 MiB of nested objects, the
library's message limit, the decoder ended the process with `fatal error: stack overflow`, which
cannot be recovered. One publisher could have stopped a node. The listener therefore runs the
command dialog itself on the library's lower layers, and decodes at most 16 KiB of AMF0.

Wrong guesses that real encoders exposed:

- *Both configuration records precede all frames.* Copying from MPEG-TS, ffmpeg sends an empty AAC
  record first, and the real one later. That changed the PMT and added a false discontinuity. The
  empty record now declares the track.
- *Refusing a codec at its first frame stores nothing.* Two H.264 frames preceded the first MP3
  frame. The metadata is now checked too.
- *The server may close at `deleteStream`.* GStreamer's `rtmp2sink` then sometimes exits with an
  error. The server now lets the encoder close first.

## CPU

`go test ./e2e -run '^$' -bench EncoderIngest -benchtime 1x`: 20 streams of 6 Mbps for 12 s, process
start included, on 32 cores at a load average of 30 to 120 from other work. Percent of one core per
stream. The first two columns alternated.

| Agent | `GOMAXPROCS` 32 | `GOMAXPROCS` 1 | 1, in three later runs |
|---|---|---|---|
| RTMP | 2.90, 2.75, 2.64 | 1.87, 1.81, 1.78 | 1.97, 1.93, 1.88 |
| SRT | 7.44, 5.29, 6.14 | 5.19, 4.14, 4.21 | 3.71, 3.98, 4.42 |

The target is 5%, so `--listen` sets `GOMAXPROCS` to 1. One SRT run of six still missed it. gosrt
passes every packet through four goroutines, and acknowledges every 10 ms.

| Direct | Owner | All five nodes |
|---|---|---|
| RTMP | 1.85, 1.71, 1.96 | 3.88, 3.66, 4.12 |
| SRT | 2.97, 3.08, 2.96 | 4.67, 4.90, 4.81 |

Those figures are with gosrt's connection. Removing its goroutines gained less than expected. In a
profile of the new receiver, 41% of the time was in the runtime's monitor thread, which a system call
wakes whenever the process was idle. The number of wakeups matters, and each acknowledgement causes
two: the tick and the caller's reply. One agent per variant, side by side for 10 s, by `perf stat`:

| Receiver | Percent of a core | Context switches |
|---|---|---|
| gosrt, 10 ms tick | 3.50 | 7,328 |
| Ours, 20 ms tick | 2.98 | 7,750 |
| Ours, 50 ms tick (**chosen**) | 1.98, 2.07 | 4,377, 4,734 |

The benchmark above, alternating the two receivers at a load average of 28 to 107:

| SRT | gosrt | Ours |
|---|---|---|
| Agent | 3.49, 3.37, 3.50 | 2.06, 2.03, 2.24 |
| Direct, owner | 2.22, 1.73, 1.93 | 1.44, 1.33, 1.43 |
| Direct, all five nodes | 3.50, 2.63, 3.14 | 2.47, 2.26, 3.17 |

The direct rows also include other changes to the node between the two commits.

## Stopping the agent

The agent used to disconnect its encoder 2 s after an interrupt and exit with status 0, even if backpressure had left the end of a finished broadcast in the socket. It now drains an RTMP socket first, counting only the time that it waits for input. An encoder that is still connected after that always loses something, such as a partial message or SRT's latency buffer. Waiting for it would make an interrupt hang, so the agent ends the stream and exits with status 1.
