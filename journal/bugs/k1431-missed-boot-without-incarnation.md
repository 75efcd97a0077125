# K1431: a missed boot that could not catch up left its node's earlier disk confirmed

**Found by** a tester (a model), on real processes. While a site was down, a node ran with another witness and acked open segments. It then returned to its earlier disk, and
its peers restarted. `declare-lost` of the other holder passed without a waiver, and four streams lost all their bytes.

**Cause.** The only durable evidence of [W5](k1420-earlier-data-directory.md) was a higher incarnation. A boot acks chunks before it registers one.

**Fix.** A declaration already has the holders of each open segment check their copies. A holder whose witness lacks the boot that the descriptor names now voids its
confirmation, and audits its copies. The obstacle is `unconfirmed`, and not `unrestored`: a witness also drops its oldest boots, and the registers have missed no vote.

**Limit.** The waiver `unread` does not wait for that check. See [K1426](k1426-missed-boot-without-a-shard.md).

**Test.** `TestOpenSegmentOfAMissedBootVoidsTheConfirmation`. **Cost:** one lookup in the witness per check.
