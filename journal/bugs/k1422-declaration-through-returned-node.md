# K1422: `declare-lost` through the returned node told the operator to stop it

**Found by** a tester (a model), on real processes. A paused node was declared lost and continued. As the first server, it answered the repeated command with the final error
"node ams/1 is running", and stopping it would have ended the salvage.

**Cause.** No member tells a lost node of its declaration. It found itself reachable before it checked that it reaches a majority.

**Fix.** A node that reaches no majority of the map's acceptors replies `unavailable`, so the command continues at another.

**Test.** `TestNodeThatMissedItsDeclarationRefersToAnotherNode`. **Cost:** none.
