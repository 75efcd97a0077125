# K1634: seven faults of the status page

**Found by** a tester (a model), in Chromium.

| Symptom | Cause | Fix | Test (`TestBrowserStatusPage...`) |
|---|---|---|---|
| A freeze every 4 s after one long keyframe interval (K1021) | The target duration stays raised, and Chromium keeps three segments per reload. | The page loads a playlist that starts after the long segment. | `JoinsAfterALongSegmentWithALowTarget` |
| "Removed all of its video" while some remained | `describeTrim` used the end of the replay as that of the broadcast. | It compares both with the latest status, also for a listed broadcast. | `SaysWhatRemainsOfAReplay` |
| Stale search results | They were fetched once. | The search repeats, and pauses for ten times its duration. | `KeepsItsSearchCurrent` |
| An error after Enter | The text was opened as a name before the search. | The page opens a stream after the search, which includes live streams. | The same |
| The first frame flashed when a replay was extended (K1633) | Chromium presents it before the seek. | The previous picture stays until the seek has finished. | `ExtendsAReplayWhenItsStreamEnds` |
| A stopped and a killed RTMP encoder had one end reason | Both are a clean close. | `stopped` follows `FCUnpublish`, `closeStream` or `deleteStream`. | `TellsAStoppedEncoderFromAKilledOne` |
| Advice that failed | Unreachable nodes were offered like the others, and a token that only publishes was told to open a stream. | Those nodes are listed apart, since they work if the serving node is cut off. The text names the needed action. | `ShowsALostQuorum`, `ExplainsTokenErrors` |

hls.js would also remove the first and the fifth, but the page would then embed a package from npm in a Go build.

**Cost.** An open search repeats its requests every 3 s or more. A program that expects `closed` after an RTMP encoder's stop must accept `stopped`.
