# K1474: an orderly exit of `baton publish` lost one write of its pipe

**Found by** a tester (a model): 34 holes of 2,048 bytes in 42 exits.

**Cause.** The read that was pending when the command stopped waiting took the next write, which reached no file.

**Fix.** A read begins only after `poll` has seen bytes, and never after the command has stopped reading. Windows, and a terminal on macOS, still leave a read pending.

**Test.** `TestStoppedPublisherTakesNoFurtherInput`. **Cost:** one system call per read.
