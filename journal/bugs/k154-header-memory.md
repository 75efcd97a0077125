# K154: incomplete request headers exhausted memory

**Found by** an independent tester (a model). 4,500 connections with 16 KB of short header lines each took over 1.5 GiB.

**Cause.** net/http holds a map entry per line until the request is complete, and limits only bytes. `connlimit` counted idle
connections, but not their input.

**Fix.** `connlimit` charges the input of idle connections to 16 MiB, and closes the connection with the oldest input. A
complete request with over 128 headers gets 431, so that a lasting request cannot hold such a map either.

**Test.** `TestIdleConnectionWithTheOldestInputIsEvicted` and `TestRequestWithTooManyHeadersIsRefused`. **Cost:** one
uncontended mutex per read of a client socket.
