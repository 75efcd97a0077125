# K39: the status page gave false messages

**Found by** an independent reviewer (a model).

**Fixed.** A partial name or another letter case of an ended stream "did not exist", because only live streams are searched. The page
now says that no stream has exactly that name, and what it searches. `TestBrowserStatusPagePlayerNamesTheCauseOfAnError` checks it.

A reused name was replayed from its oldest broadcast, because the replay's URL had no start. The stream's status now has
`broadcast_start_offset`, where the replay starts. `session_start_offset` was rejected, since a broadcast can have several sessions.
`TestBrowserStatusPageReplaysTheLatestBroadcast` checks it. It costs one more field.

The page blamed the browser for a stream that then played, because Chromium fails on an open playlist with fewer than three segments.
Such failures no longer count for the message. The player's requests and retry delays are unchanged, unlike in the attempt below.
`TestBrowserStatusPageWaitsForTheSegmentsOfANewStream` checks it. An unsupported codec is now named only from the third segment or the stream's end.
Chromium has also failed on some joins with `autoplay`. Two of those in a row would still give the message, which no run showed.

**Attempt.** A player that waits for three segments, calls `play()` and selects a broadcast was built. With it,
`TestBrowserShowsAHandoffOnTheStatusPage` failed once in CI with `DEMUXER_ERROR_COULD_NOT_PARSE`. 18 further runs on a loaded machine passed,
so the cause is unknown, and that player was not merged.
