# K63: acked bytes were lost without `data_loss`

Found by an independent tester (a model).

**Symptom.** Both holders of an open segment were destroyed. The publisher resumed and exited 0, and the recording was unreadable.

**Cause.** A third replica gets watermarks without the bytes. Recovery sealed at that watermark, so the encoder's acked offset was within the log.

**Fix.** Recovery notices a watermark beyond every length. The session gets `data_loss`, and the record keeps that for a session that
returns after an expiry has sealed. The seal is logged and counted in `baton_data_loss_refusals_total`, since the encoder may never return.
Sealing at the longest replica instead would have given committed offsets to another session's bytes.

**Test.** `read.TestLossOfBothCopiesBelowTheThirdReplicasWatermarkIsReported`. **Cost.** None.
