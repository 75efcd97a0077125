# K38: health named the wrong cause for the end of a connection

**Found by** a review (by a model). A connection that a killed node, a drain or a move ended was listed as `reconnected`
or `closed`, and the outage counted as connected time. The backlog was also understated, which d431f0b fixed.

**Cause.** A takeover awaits no old owner, so it guessed the cause and took its own time for the end. An owner ignored its own advice to leave.

**Fix**, after the withdrawn commit e548b14. An owner records `draining`, `moved` or `no_quorum` if it had asked its encoder to leave, and dates the end by its last
input, heartbeats included. A takeover dates it by the replicas' last append. It records `node_lost` at once if heartbeats show that, and otherwise asks the old node
afterwards and corrects the record. Asking before the proposal would delay the resume. Asking at each status request would blame a later restart.

**Tests.** `TestHandoffNamesTheFaultOfTheOldOwner`, `TestFaultOfTheOldOwnerIsRecordedAfterAShortConnection`, `TestOutageIsNotConnectedTime`,
`TestRestartOfEveryNodeIsNotConnectedTime`, `TestStatusNamesADrain`, `TestBacklogIncludesTheDelayOfItsReport`.

**Cost.** One request per handoff, and 10 bytes per listed connection. A correction takes a record version, or an epoch if the segment is already sealed.
