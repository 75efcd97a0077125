# Budgets of the outputs

**Problem.** The outputs of 0.4 allocated and computed first, and charged afterwards or never. Five inputs of under 10 MB each took a node above 2 GiB
or kept it busy after their readers had left ([K1480](bugs/k1480-readers-copy-frames.md) to K1487).

**Rule.** Work advances in steps of one chunk, frame, part or block of an index. `feed.Account.ChargeStep` precedes each: it sets the memory, waits for a CPU share and checks the context.
A step is bounded by a limit in [limits.md](../docs/limits.md#frames).

| Question | Options | Choice |
|---|---|---|
| How frames leave the demultiplexer | A slice per chunk, with a limit per PES packet; a callback | The callback. A chunk of 4 MiB has 64 legal PES packets of 16,384 frames, which would still take 400 MB. |
| Parameter sets | A limit on their total size; a limit on their copies, relative to the input | The latter. H.264 allows 288 IDs, so a size limit that admits them all (16 KiB) still multiplies a keyframe of one packet by 87. It would also miss the `Format` that each change allocates. |
| Silence | None beyond the video of the part; 60 s per part | The latter. Audio that leads its video by seconds needs silence beyond the part after a pause. |
| RTMP chunks | gortmplib's writer; our own | Our own, of 100 lines. The library takes a whole message, and copies each chunk again. |
| Frames that a blocked reader holds | Ignore one frame per reader; count the holders | Counting. At 70 kbit/s a reader holds a frame of 8 MiB for 16 minutes, and each can hold another one. |
| One token's share | A fixed fraction; preemption | Preemption. A fraction leaves capacity idle under a site's single token, and two tokens defeat it. |
| One token's read memory | Preemption; a reserve | A reserve. Readers share batches, so no single one frees a batch. About 30 tokens that act together can still use it up. |
| Order in a CPU share | Arrival; least used time; the latter up to 50 ms | The last. A thumbnail overtakes downloads, and a new download does not starve those that are being sent. |

**Wrong guesses.**

- The first CPU share of MP4 changed nothing: the ack delay stayed at 0.21 s. It was a package variable, so it counted the machine's 32 CPUs before `max_cpu_count` applied.
  With the share of two CPUs the median is 18 ms.
- Allocation is not all work. After an error, the demultiplexer sorted its queue again for each remaining packet, which allocates nothing. Only the test's duration showed it.
- Repeated parsing in RTMP ingest seemed to cost only its own connection. Eight such connections delayed every ack of the node ([K1490](bugs/k1490-rtmp-ingest-repeats-work.md)).

**Not charged.** A reply with a file of `live.m3u8` is charged only after 5 s, so that ordinary ones cost a timer and no lock. The encoding of a part takes twice its size for one step.
The index of an MP4 file takes 23 bytes per frame in the temporary directory.
Slow replies know no token, and count a shared file once per viewer. The muxing for each RTMP or SRT reader has no CPU share.

**Checks.** Removing any of six mechanisms fails the tests of odd streams: the limits on copies of sets, on the frames of a PES packet and on silence, the copy of each audio frame,
the search of only new bytes, and the reuse of descriptions. Ten minutes each of `FuzzDemuxer` (0.6 million inputs), `FuzzOutputs` (0.9) and `FuzzRemuxer` (4.1) found nothing.

**Cost.** `BenchmarkOutputFanOut` shows none above its noise. The versions alternated on four cores of a host with a load of 20 to 80. "After" is `aac63c02`, which lacks the timer of slow replies.

| Viewers | Node's cores at `21b13ca5` | After | Ack p99 in ms at `21b13ca5` | After |
|---|---|---|---|---|
| 1,000 of HLS, 1 Mbps | 0.96, 0.95, 0.99 | 0.95, 1.04, 1.00 | 118, 559, 141 | 142, 155, 134 |
| 1,000 of HLS, 6 Mbps | 1.20, 1.07, 1.31 | 1.08, 1.16, 1.14 | 150, 116, 196 | 139, 140, 140 |
| 200 of SRT, 1 Mbps | 0.44, 0.52, 0.52 | 0.41, 0.48, 0.44 | 99, 48, 64 | 93, 76, 76 |
| 200 of SRT, 6 Mbps | 0.75, 0.71, 0.79 | 0.77, 0.70, 0.78 | 96, 80, 101 | 84, 71, 85 |
