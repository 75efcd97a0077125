# K19: a stream stayed behind after an outage of its uplink

**Found by:** a review of the project (by a model).

**Symptom:** On a congested node, a stream was 83 s behind 88 s after an outage of 8 s. With no outage, 15 of 40 streams
fell up to 34 s behind on a node whose uplink had 25% to spare for their commit copies.

**Cause:** A session's share follows its measured bitrate, which halved in every 2 s without input. Input above the
share waits, and a session that waits is not measured, so the share never grew back.

The second case had a further cause. TCP divides an uplink evenly, so a lightly used link has only a short queue, and one
such link made `IsUplinkFull` false. The owner moved segments 829 times in 2 minutes, and each move resent bytes.

**Fix:** A period without input is no measurement, and one low period lowers no steady bitrate. A session that waits
returns to the highest bitrate on which two successive periods agreed. Only a link without any recent queue shows that
the uplink has room.

**Other options:** Raising a waiting session's share without a bound would give every backlog the live priority. A
majority of long queues as the sign of a full uplink left streams 12 to 14 s behind with 15% to spare; the chosen rule
left at most 1 s, in eight seeds with 15 to 50% to spare.

**Tests:** `TestStreamKeepsItsShareAfterAnOutageOfItsUplink`, `TestNoStreamFallsBehindWhileCommitCopiesFit`.
`TestCopiesThatTrailPastARollDoNotDelayAcks` required a repair within 6 minutes, which stopped occurring without the
needless moves. It now also covers the next roll, with the same limits for both periods.
`TestRepairOfTrailingCopiesStartsWithinSixMinutesAndDelaysNoAck` has the original limits, on an uplink that is a sixth slower.

**Cost:** An idle stream keeps its bitrate for placement. A session that once sustained a higher rate gets that share
for a later backlog.
