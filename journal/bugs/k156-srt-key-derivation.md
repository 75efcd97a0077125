# K156: SRT handshakes stalled every stream of a node

**Found by** an independent tester (a model). 4,000 handshakes per second with a wrong passphrase raised the median ack delay
from 2 ms to 0.4 s, and each logged a line.

**Cause.** PBKDF2 ran before the token's check, on up to 4,096 goroutines and outside every budget.

**Fix.** The token is checked first, and the derivation then runs within 25% of the CPUs. Failures without a credential are
logged at 10 per second.

**Test.** `TestHandlerAdmitsACallerBeforeItsPassphraseIsChecked` and `TestFailuresWithoutACredentialAreLoggedAtALimitedRate`.
**Cost:** a caller with both a wrong token and a wrong passphrase is told of the token first.
