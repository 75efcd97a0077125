# The load control of e548b14, on the fixes that followed it

## Questions that need separate machines

On one machine all nodes share a disk, a kernel and the cores of the load generator, and the model's TCP is its own. Neither can say:

1. Is the reference storm on 30 servers as fast as at e548b14, although [tails are still copied](inline-tails.md)?
2. Does a server whose link falls to 200 Mbit/s lose its streams as soon as there?
3. Do readers stay within 3 s of the ack, which e548b14 missed only on separate machines?

The smallest cluster that compares with the earlier figures has 30 servers of 6 cores, and 10 load machines.
