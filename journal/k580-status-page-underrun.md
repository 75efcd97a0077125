# K580: the status page's player restarts after a buffer underrun (open)

**Found by** a developer (a model): `TestBrowserShowsAHandoffOnTheStatusPage` failed in 1 of 30 runs on a loaded machine, with
`DEMUXER_ERROR_COULD_NOT_PARSE` while the page was waiting for video.

**Likely cause.** Chromium starts three segments from the end, here 6 s, and reloads the playlist every 4 s. With playlist replies held or stale
for 6 s or more, 4 of 4 runs had that error, and one logged "Loaded ranges conflict with media time". None had it with 4 s or less.
No HLS request failed during 12 kills of an owner. The page reloads the playlist after an error.

**Not built.** `target_duration=2` in the page's URL should add up to 2 s of margin, but does not remove the error.
