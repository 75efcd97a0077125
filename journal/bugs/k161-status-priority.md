# K161: viewers made `baton status` fail

**Found by** an independent tester (a model). With readers at three quarters of `max_connections`, an administrator got
`overloaded`.

**Cause.** A connection's priority came from the route's action, and `GET /v1/cluster` needs only `read`.

**Fix.** A token with `admin` has the high priority on the cluster's routes. On a stream's routes it does not, so that an
operator's downloads cannot displace publishers.

**Test.** `TestViewersCannotBlockAnAdministratorsStatusRequest`. **Cost:** none.
