# K520: tests released an ephemeral port before a server bound it

**Found by** CI: `TestSystemsRunTheSameJob/jetstream` failed with "create stream broadcast3 within 1m30s". 3 of 200 concurrent setups repeated it.

**Cause.** `peerbench/compare` chose the ports of nats-server by listening on port 0 and closing the listener. A proxy of another cluster could get
such a port first. The server exited unnoticed, and the setup waited for its timeout. The logs of all three repetitions have
"address already in use": twice for a client port, once for a route port. A route that never forms was suspected too, and not seen.

**Fix.** A socket that is bound with `SO_REUSEADDR` and does not listen keeps each port until the cluster stops. A server that exits
fails the run at once, with its last log line. Retrying the setup was rejected, because it would hide other causes.
`localcluster.ReservePorts` would make this module depend on Baton's.

**Elsewhere.** The test of the example backend released its port in the same way, and transport tests kept dialing the ports of closed nodes,
which a parallel test could get. Both now use `localcluster.ReservePorts`.

**Tests.** `TestPortsStayReservedWhileNoServerListens`, `TestServerExitFailsTheRunWithItsLastLogLine`. 1,000 setups, 40 at a time in one network
namespace, had no failure; the slowest took 17 s. Nor had 60 runs of the whole test.

**Cost.** Six file descriptors per cluster.
