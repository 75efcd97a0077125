# K1421: `--accept-data-loss` waived everything

**Found by** a tester (a model), who read the runbooks. They prescribe the flag after a reboot during an outage, after a power loss, and for an absent node of a new cluster. With it,
`declare-lost` also gave up a known last copy, and let an erased node vote, without a word.

**Cause.** The flag skipped the collection of evidence.

**Fix.** Evidence is always collected. The refusal lists its obstacles, and the flag waives only those that it names. An empty node votes only after `unrestored:NODE`.
See [the decision](../declaration-obstacles.md).

**Tests.** `TestRefusalListsEveryObstacleThatIsNotWaived`, `TestEmptyNodeVotesOnlyIfItsLossIsNamed`, `TestMalformedWaiversAreRefused`,
`e2e.TestDeclarationIsRefusedAfterKnownCorruptionAndIsSalvagedIfForced`. **Cost.** The flag needs a value, and `"accept_data_loss": true` is refused.
