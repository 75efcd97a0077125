# K1433: a corrupt last record passes as a torn write after a reboot (open)

**Found by** a tester (a model), on real processes. The last acked chunk of an open segment was on two nodes. One died, and the other rebooted with a flipped bit in that chunk.
`declare-lost` with the waiver `unconfirmed` kept 700,000 of 720,000 acked bytes.

**Cause.** Only a later record, a stored position or the witness shows that a record was synced. After a reboot the last records may have none of them, so start-up drops a damaged one as torn.

**Options.** Neither was built. Reporting every dropped tail would make `damaged` an obstacle after ordinary power losses. A synced mark after each record would cost a second sync per ack.

**Test.** `TestKnownIssueCorruptLastRecordIsReportedAfterAPowerLoss`.
