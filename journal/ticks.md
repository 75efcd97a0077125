# One tick for reads, flushes and writes

**Problem.** With 67 streams of 6 Mbps per node, a chunk cost 4.9 context switches, and Go's scheduler 18% of the profile.
Each burst of peer packets, each media flush above 512 KB and each disk batch woke two threads.

**Design.** One goroutine per commit interval reads the encoders, writes their chunks to the peers, reads the peers' media
connections, and writes the disk batch. That saves 12% of the CPU time, and adds 5 ms to the ack p99.
