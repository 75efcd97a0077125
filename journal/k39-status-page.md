# K39: the status page gave false messages (partly open)

**Found by** an independent reviewer (a model).

**Fixed.** A partial name or another letter case of an ended stream "did not exist", because only live streams are searched. The page
now says that no stream has exactly that name, and what it searches. `TestBrowserStatusPagePlayerNamesTheCauseOfAnError` checks it.

A reused name was replayed from its oldest broadcast, because the replay's URL had no start. The stream's status now has
`broadcast_start_offset`, where the replay starts. `session_start_offset` was rejected, since a broadcast can have several sessions.
`TestBrowserStatusPageReplaysTheLatestBroadcast` checks it. It costs one more field.

**Open.** The page can blame the browser for a stream that then plays
(`TestKnownIssueStatusPageBlamesTheBrowserForANewStream`). Chromium fails on a live playlist with fewer than three segments, and on some joins with `autoplay`.

**Attempt.** A player that waits for three segments, calls `play()` and selects a broadcast was built. With it,
`TestBrowserShowsAHandoffOnTheStatusPage` failed once in CI with `DEMUXER_ERROR_COULD_NOT_PARSE`. 18 further runs on a loaded machine passed,
so the cause is unknown, and that player was not merged.
