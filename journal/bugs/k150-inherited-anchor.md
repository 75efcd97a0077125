# K150: a session was dated by the one that it replaced

**Found by** an independent tester (a model): chunks 20 hours in the future, with no fault.

**Cause.** With an inherited tail the record kept the earlier session's anchor, and a reconnect before the new session's first anchor adopted it.

**Fix.** An anchor below `SessionStart` is neither adopted nor carried into a later segment. The test found a second mistake: chunks without an anchor
counted back from the next keyframe, not from the next anchor.

**Test.** `TestSessionWhoseAnchorIsLostIsNotDatedByItsPredecessor`. **Cost.** None.
