# K1625: adjacent clips overlapped by two frames

**Found by** a tester (a model), who cut clips at the dates of `replay.m3u8`. A playlist of such a range had one segment too many.

**Cause.** A session's first chunk has the time of its receipt, and no later one may be dated after its own. A pipe starts with a burst, so the first
segment overlapped the second's date. The playlist omitted that date and all later ones, and a player derived dates that were late by the burst.

| Option | Result |
|---|---|
| List the overlapping dates | RFC 8216, 6.2.1, forbids it. |
| Let times run ahead of the receipt, as 0.3 did | Brings back times in the future. |
| Date every first chunk earlier by a margin | Makes every time less accurate. |
| Date only the first segment earlier, by its burst | Chosen. The next keyframe completes the segment, so the date is known when it is first listed. |

The date must lie in the pause before the session, where `start_time` gives the next media, and so the same keyframe. Without the limit of 1 s,
a backlog that was written at once was dated 4 s early, which `TestSessionThatBeganOfflineHasTheTimeOfItsRecording` showed.

**Tests.** `TestDatesEqualChunkTimesAfterAnInitialBurst`, `TestBurstDatesNoSegmentWithinThePreviousSession`.

**Cost.** During the upgrade, nodes of 0.4 list the later date for such a segment. A range that ends before the first chunk is empty, although it is within that segment's dates.
A checker that requires every date to equal its chunk's time reports these segments. The bug affected every clip of a session, and these costs only its first second.

**Open.** A later burst. An earlier date would then select the previous keyframe (`TestKnownIssueDatesEqualChunkTimesAfterALaterBurst`).
