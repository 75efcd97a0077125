# K1493: one token could take every reader connection

**Found by** a tester (a model). With `max_connections: 128`, the RTMP readers of one token made a node refuse every read of another.

**Cause.** `connlimit` counted readers without their tokens.

**Fix.** At the limit, a reader replaces the newest one of the tenant that has most, if that has at least two more. A single token still gets all idle capacity.

**Tests.** `TestReaderReplacesOneOfTheTenantThatHasMost`.

**Cost.** A replaced reader's connection is closed without an error message. Each read request updates a table under the limiter's mutex, in constant time.
