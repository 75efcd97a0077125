# K1301: `live.m3u8` refused a broadcast whose last picture is a keyframe

**Found by** the promise check, as `output_error_has_cause`. About a third of the nodes answered `bad_request`, "has no complete HLS segment", for such a broadcast after its end.

**Cause.** A feed's first picture is complete only at the next one, or at the end. The audio of its chunk therefore comes first, and carries the keyframe's mark.
A subscriber that came in between started after that audio, so its window saw no mark. With a local copy, the feed gets there before its first subscriber is scheduled.
On a live stream the same race delayed the first playlist until the next keyframe.

**Fix.** Without a keyframe, a subscriber starts at the pending mark.

**Test.** `TestSubscriberGetsTheMarkOfAKeyframeThatIsStillIncomplete`. The promise check now asks every node for the playlist after the end.
