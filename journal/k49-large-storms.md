# K49: slow resumes in large storms (open)

**Found by** earlier runs at scale: resumes took 3.8 s on 120 servers and 21 s on 180, and one slow server left its streams 10 s behind.
Nothing was changed or measured for it.

**One machine can show** that a storm loses and repeats nothing, and, in the simulator, that the protocol resumes within 2 s when
computing is free. It can also show a slow server, with a CPU limit. A node under a quota now [sees its load](k25-library-assumptions.md).

**It cannot show** these times. With 120 nodes on 32 cores, each has a quarter of a core, and a fault makes all of them and their clients
busy at once. A slow resume then measures the host, and a fast one with fewer streams says nothing about the full load. A test
of either kind could not tell a fix from none, so there is none. That takes one machine per node.
