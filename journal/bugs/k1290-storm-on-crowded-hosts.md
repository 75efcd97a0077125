# K1290: a storm of 600 nodes on crowded hosts

**Open, without a test.** [storm-time.md](../storm-time.md) has the runs. The load model does not show it. With 300 nodes on quieter hosts it is much smaller, and 17ebdf7 did better there in one of two pairs.

**Next:** run both commits in turn on one cluster of 600 nodes with the same cut. To get the effect at a smaller size, limit the CPU time of each machine, and not only of its nodes.
