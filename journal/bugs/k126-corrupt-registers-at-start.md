# K126: corrupt registers failed the start

**Found by** an independent tester (a model). One flipped bit in a register table gave exit status 1 at 2 of 24 positions.

**Cause.** The store reads only its counters when it opens. The lease layer found the corruption later in the start, and that
error was fatal, although the store had already marked the database for replacement.

**Fix.** A start that fails with `ErrCorrupt` is repeated once. Verifying every table first would delay each start by the size of
the registers.

**Test.** `TestNodeStartsWithACorruptRegisterTable`. **Cost:** none.
