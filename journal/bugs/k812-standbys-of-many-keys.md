# K812: the standbys of 782 stream keys filled a node

**Found by** an independent tester (a model). K29 limits a stream to 128 sockets, so `max_connections`/128 keys still locked out other publishers, and the resets of those keys.

**Cause.** Connections were admitted in order of arrival, and administrators shared the publishers' limit.

**Fix.** At the limit, a publisher takes the slot of a standby of a stream with more sockets. An `admin` or `keys` request continues on an
idle connection, whose number is bounded separately. A lower limit per stream was rejected: it only changes the number of keys.

**Second find,** by a tester (a model). An owner's sockets were never evicted, so 1,563 publishing streams with 64 each still filled a node.
If no stream in the sample has a surplus standby, a publisher now takes a socket of a session, down to one per stream.

**Tests.** `TestStandbysOfSeveralKeysCannotFillANode`, `TestFullNodeEvictsStandbysFirstAndLeavesEachStreamOneSocket`.

**Cost.** On a full node, a stream may lose a standby, and a bonded session one of its links.
