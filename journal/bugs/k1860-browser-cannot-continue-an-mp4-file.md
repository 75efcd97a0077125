# K1860: a browser could not continue an MP4 file without a fixed end

**Found by** a tester (a model). Chromium stopped with a data source error after a reset or a pause of 75 s in `data?format=mp4`. Release 0.4 played to the end.

**Cause.** The fix of [K1620](k1620-resumed-read-gets-other-bytes.md) answered its `Range: bytes=N-` with 409 instead of the whole file, and redirected a first request only for a moving start.

**Fix.** A range that starts at 0 is also redirected to the file's `end_offset`, at which nodes of 0.4 serve ranges too. The browser can now seek in such a file.
The test also showed that a future `end_time` on an ended stream passed for a fixed end, so a resume after the next broadcast got another file's bytes. It now counts as open until that time.

| Other option | Why not |
|---|---|
| The whole file with 200, for all clients or only for browsers | They join two files if the stream has grown. |
| Ranges for any ended stream | The next broadcast extends the same URL. |
| Redirect also a file whose last picture may continue | The target can gain that picture, and an earlier end would omit acked frames. An incomplete file's target would lose that header. [K1842](k1842-mp4-that-is-not-final.md) added a parameter for both. |

**Test.** `TestMP4WithoutAnEndIsResumedThroughItsRedirect`. **Cost.** A player's first request scans the range once more, which doubles its time to the first byte.
