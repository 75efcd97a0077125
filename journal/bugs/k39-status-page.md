# K39: the status page gave false messages

**Found by** an independent reviewer (a model).

**Fixed.** A partial name or another letter case of an ended stream "did not exist", because only live streams are searched. The page
now says that no stream has exactly that name, and what it searches. `TestBrowserStatusPagePlayerNamesTheCauseOfAnError` checks it.

A reused name was replayed from its oldest broadcast, because the replay's URL had no start. The stream's status now has
`broadcast_start_offset`, where the replay starts. `session_start_offset` was rejected, since a broadcast can have several sessions.
`TestBrowserStatusPageReplaysTheLatestBroadcast` checks it. It costs one more field.

The page blamed the browser for a stream that then played, because Chromium fails on an open playlist with fewer than three segments.
Such failures no longer count for the message or the retry delay, so the page retries every second until then.
`TestBrowserStatusPageWaitsForTheSegmentsOfANewStream` checks it. An unsupported codec is now named only from the third segment or the stream's end.
Chromium also fails on some joins of a live playlist, after it has decoded a frame. Only a decoder error, or an error before the first frame,
now counts for the message. In a manual run, 65 joins had 26 such failures and no message; [K820](k820-autoplay-fails-a-live-join.md) removed their cause.

**Attempt.** A player that waits for three segments, calls `play()` and selects a broadcast was built. With it,
`TestBrowserShowsAHandoffOnTheStatusPage` failed once in CI with `DEMUXER_ERROR_COULD_NOT_PARSE`. 18 further runs on a loaded machine passed,
and that player was not merged. [A date correction](k580-date-steps-skip-a-segment.md) is the likely cause.

**A failed element counted as buffered video.** `TestBrowserStatusPagePlayerFollowsTheStreamState` failed in 1 of 30 runs: the page did not
switch to the replay after a disconnect. The likely cause is that Chromium keeps its `readyState` after a failed join, so the page now also checks `error`.
