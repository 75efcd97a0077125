# K1522: a broadcast that an end had made final became incomplete again

**Found by** a tester (a model), without any fault. After a timeout and `baton end`, a follower got `incomplete` again once a session without a byte had timed out, or once the next broadcast had been ended in the same way.

**Cause.** The record marked only the latest such broadcast, in a field of its own, and one of two readers ignored that field.

**Fix.** An end clears the flag in the broadcast itself, which is still the last one and so in no log. Nodes of 0.4 read that correctly, and their field is still honored.

**Test.** `TestEndAfterATimeoutStaysFinal` now has both sequels.
