# K282: a second restart looked like a rolled-back disk

**Found by** an independent tester (a model). With one site dead, a rebooted node awaited it, and was restarted once more.
`declare-lost` then demanded `--accept-data-loss`, or a wait for repair, which had no quorum.

**Cause.** The boot in between stored no version. A peer had heard that boot, so the disk seemed to be behind.

**Fix.** A boot that advertised no version still causes an audit, but is no evidence of a loss. Letting peers ignore such a boot
was rejected: the first release advertises none either, so its writes would never be audited.

**Test.** `TestDeclarationAfterTwoRebootsNeedsTheFlagOnlyForARolledBackDisk`. **Cost:** a rollback right after such a boot does not
require the flag, like one after which every peer has restarted.
