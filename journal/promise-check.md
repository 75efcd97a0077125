# Independent promise check

The simulator and `baton bench` share their authors' assumptions. This check used a separate recorder
and checker, kept outside the repository, that import no Baton package. They drive the binary on
`baton dev` clusters of 3 and 5 sites through the commands, HTTP and the documented wire protocol.

## Promises checked

| Promise | Check |
|---|---|
| 1. Durability | Every retained acked chunk is in the log, and is read with each site stopped in turn. |
| 2. Contiguity | Every chunk read was sent at that offset and never changes. No resume is below an earlier ack or read. |
| 3. Fencing | No older epoch follows a resume offset. A late `Hello` or replaced session never resumes. |
| 4. Reads | Order; status and reads cover earlier acks; no false 404 or end; lag under 3 s without faults. |
| 5. Resume or refuse | Under 2 s from `Hello`. An isolated node refuses and acks nothing. |
| Commands | `publish` and `read --follow` byte for byte; the spool across SIGKILL; exit codes. |
| Media | Equal decoded frames through the RTMP agent, raw and HLS; stable playlists; direct RTMP and SRT. |
| Operations | Repair, retention by size, deletion and freed space, membership, tokens, the reconnect window. |

The checker detected each of 9 alterations of a recorded history. Segments were limited to 2 MiB and
`audit_delay` to 1 s, to make rolls and repairs frequent.

## Results

13 runs, from 7bb6db7 to e65fcad, had 159 faults, 18,417 resumes, 4,273 late `Hello`s, 281 deletions,
835 kills of a spooling publisher, 7.5 GB acked and 43 GB read. None violated a promise. One run
reported a wrong end offset because the recorder sent chunks after `End`; the recorder was corrected,
and the same fault schedule passed.

| Faults | Count |
|---|---|
| Kill of one or two nodes; series of 12 kills; restart of all | 17; 15; 7 |
| SIGTERM; pause; slow disk | 12; 6; 9 |
| Full, one-way or random partition | 29 |
| Empty; old; bit-flipped disk, some with all nodes restarting | 10; 7; 18 |
| Addition and removal; addition and declared loss, each with kills | 20; 9 |

The slowest resume took 0.67 s without faults and 1.54 s with them. The slowest refusal by an isolated
node took 1.50 s. The highest read lag without faults was 0.74 s.

## Findings

The random faults found none of these. They came from reading the code and from 134 scripted checks.

| Finding | State at e65fcad |
|---|---|
| A `DELETE` or `end` that waited in a paused node's socket deleted or stopped a later broadcast. | Fixed in e670d00 |
| After `stream_ended` or `session_replaced`, a spool directory failed every later run and consumed its input. | Fixed |
| `baton demo` failed 3 of 4 runs: the publisher resumed in another city than the script assumed. | Passed 3 of 3 after 09374fb |
| A deleted stream's HLS segments were served from a cache without expiry. | Fixed in 8bf5bb0; up to 10 s is documented |
| Reopening an ended stream removed the last listed HLS segment. | Fixed in 8dd49e6 |
| A malformed query, such as `offset=5;follow=true`, returned the bytes from offset 0. | Fixed in 0302baa |
| A duplicate `Hello` resumed, although the protocol page said `stale_attempt`. | Page corrected in 247e66e |
| Ten 1 s direct RTMP publishes, then `baton end`, gave 229 of 250 frames in 1 of 7 runs. | Both causes below were later reproduced, and fixed in bab7889 |

The last may be the documented eviction of a connection that commits nothing for 0.5 s, or `end`
fencing an uncommitted tail. Sync delays of 150 to 400 ms reproduced neither.

## Not checked

Power loss (SIGKILL keeps the page cache), full or failing disks, clock errors, the archive, retention
by age, client TLS, key rotation, the SRT agent, competing direct encoders, `baton init`, `baton bench`
beyond the demo, storms and scale. Added nodes had no injected latency. Only two of the fault runs, with
18 faults, and the scripted checks followed the fixes.

## Reruns

| Commit | Result |
|---|---|
| c2f779a | 137 of 137 scripted checks. Four of five fault runs were clean; in one, the under-replicated count was not 0 after 67 s (see repair.md). |
| fb75753 | 137 of 137, and all five fault runs clean, with the same checker and seed. |
