# K1486: one token or stream could take a whole budget

**Found by** a tester (a model). One token held all 32 MP4 slots, all 512 SRT readers or the memory of reads, and every other viewer was refused or waited without a timeout. By the code, three streams with very long GOPs made any stream that grew lose its readers.

**Cause.** Slots and memory were given in order of arrival, and the account that crossed the limit was the one to fail.

**Fix.** `budget.FairSlots` preempts the newest task of the root token with the most slots. Reads have a reserve for tokens that hold little, and wait for at most 20 s. `feed.Budget` evicts the largest account.

**Tests.** `TestOneTenantGetsIdleSlotsAndYieldsAFairShare`, `TestOneTenantCannotTakeAllReadMemory`, `TestBudgetRefusesAFurtherStreamAndEvictsTheLargestAccount`.

**Cost.** On a full node, a download or an SRT reader of the largest token can be disconnected. Reads take up to 32 MiB more.
