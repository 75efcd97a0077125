# K322: a report without `acked_offset` had a wrong age and backlog

**Found by** an independent tester (a model) in the code, as a regression of K38.

**Cause.** A report was dated by the first commit above its `acked_offset`. The protocol uses that field only as the base of `write_times`, so
other encoders may omit it. Their reports then seemed up to two minutes old, and the status replaced their `backlog_ms` by a wrong estimate.

**Fix.** A report with neither field is dated by its arrival.

**Test.** `TestReportWithoutAckedOffsetIsDatedByItsArrival`. **Cost.** None.
