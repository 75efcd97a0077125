# K2027: two concurrent Joins crashed a node

**Found by** the promise check in CI, once, in the unreleased fix of K1250. The node ended with a nil pointer in `writeReceipt`.

**Cause.** An attempt lists a socket before its sender is attached. Another Join wrote a `Receipt` to every listed socket meanwhile.

**Fix.** A sender that is not attached writes none, since `attach` writes its first. **Test.** `TestSenderThatIsNotAttachedWritesNoReceipt`. **Cost.** None.
