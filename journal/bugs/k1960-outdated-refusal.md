# K1960: one acceptor's outdated record failed every retry

**Found by** the simulator, during the work on [K1661](k1661-competing-takeovers.md): two concurrent key resets both got `unavailable` in 9 of 8,000 seeds.

**Cause.** One acceptor kept a proposal that was never chosen, and missed its successor because of a higher promise. That proposal refused the claim, so the acceptor promised nothing.
It was in every first majority, and would have merged the successor only after 15 s.

**Fix.** A proposer sends the highest record to an acceptor that refuses only for a lower one. Acceptors already merge such a copy at any time (L5), and those of 0.4 know the message.

**Test.** `TestLowerRecordRefusesOnlyOnePrepare`. **Cost.** None on any other path. It also covers the case for which a retry raises its token's epoch, so the mutant of that rule now removes both.
