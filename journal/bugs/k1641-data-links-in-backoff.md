# K1641: data connections stayed in TCP's backoff after a partition

**Found by** a tester (a model): after 16 s of dropped packets to one peer port, the resumes of the next fault took 4 to 6 s.

**Cause.** Data links were redialed only when the control link broke, or after 20 s. A control link that the other node had dialed never broke.

**Fix.** Before it takes a message, a data link is retired if all its connections are stalled, and one has had four retransmission timeouts in a row
(`sendQueue.retireStalledLink`). That takes at least the 3 s after which a control link breaks. A first version checked only striped links, and the tester's script still failed.

**Test.** `TestLinkWhoseConnectionsAreAllStalledIsRedialed`. In the script, resumes take 0.2 to 0.3 s.

**Cost.** The frames in flight are lost, as when the control link breaks. Each data link in use costs five system calls per second.
