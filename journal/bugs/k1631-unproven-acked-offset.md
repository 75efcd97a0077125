# K1631: a client could raise the alert for lost data

**Found by** a tester (a model), in 0.4. A `Hello` with too high an `acked_offset` raised the critical alert `BatonDataLoss` on a healthy cluster.

**Cause.** Every refusal with `data_loss` was counted in one metric, although no node can verify that offset.

**Fix.** The alert counts a refusal only if the record or a watermark shows a loss, or if the recovery lacked an authoritative quorum. Any other counts in
`baton_unproven_ack_refusals_total`. That has a warning, because a real loss looks the same if no watermark survived and a seal came first.

**Test.** `TestUnprovenAckedOffsetRaisesNoAlert`. **Cost.** Such a loss raises only the warning, beside the alerts for its lost disks.
