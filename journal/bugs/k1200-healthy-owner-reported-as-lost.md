# K1200: a healthy owner is reported as lost

**Found by** an independent promise check on an overloaded host, as `end_reason_false_node_lost`.

**Cause.** A takeover sends its fence beside its `Prepare`, so one that wins no majority can still close the owner. A reader or a replica then seals the
segment, and every seal without an encoder records `node_lost`. The inquiry corrects nothing, because the owner knows no cause but the fence.

**Fix.** The owner's reply says whether it closed the connection with `lease_lost`. That replaces `node_lost` unless the owner knows another cause, as after
a pause or a lost quorum. The first idea, to report whether its replicas were answering, was not needed: the error that the node sent is true in every case.
The correction costs an epoch.

**Test.** `TestFailedTakeoverReportsNoHealthyOwnerAsLost`.

## A resume before the correction

**Found by** the same check on 15 nodes, once `node_lost` required a fault of that node and not of any node.

**Cause.** The correction of a sealed record yields to any later record, and a new owner asked only about `reconnected` and `session_replaced`.
A publisher that resumed between the seal and its correction therefore made `node_lost` permanent.

**Fix.** The new owner also asks about `node_lost`, unless it knows that the node has failed or restarted. An outage thus adds no message.

**Test.** `TestResumeAfterASealCorrectsTheReasonOfAHealthyOwner`.

## A cut link

**Found by** a tester (a model), in 0.4. A publisher moved between two nodes whose link was down, and its old node stayed `node_lost`, although it had a quorum throughout.

**Cause.** The new owner judged by its own heartbeats, and never asked again.

**Fix.** It keeps the query for 10 minutes, and sends it, paced, once the same boot is reachable. The reply says whether the old node has had a quorum since it last heard the encoder.
Only then does the reason change. Trusting any reply was rejected: a node that was cut off from its client too would report `timeout`, and so blame the publisher.

**Tests.** `TestHealthyOwnerBehindACutLinkIsNotLost`, `TestIsolatedOwnerStaysLostAfterItsReturn`. **Cost.** One query per moved session when a paused or isolated node returns.

**Limit.** The correction is lost if the publisher moves again before the link returns.
