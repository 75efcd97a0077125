# K66: `cluster drain` never moved publishers

**Found by** an independent tester (a model). A removed node received and discarded 11 s of video.

**Cause.** Only SIGTERM drained the publishers. The member's state in the map did not.

**Fix.** `followMemberState` starts the same drain while the map has the node as draining, removed or lost, and cancels it
after `undrain`.

**Test.** `TestDrainedMemberSendsItsPublishersAway`. **Cost:** a drained node refuses publishers, and disconnects direct
encoders.
