# K1842: an MP4 file that was not final was resumed with another (partly fixed)

**Found by** testers (models). `curl -C -` and wget joined two files, with exit status 0, if the stream had reached the clip's end since their first request.
A browser could not continue such a file, and ffmpeg with `-reconnect_streamed` repeated its start.

**Cause.** The URL of an incomplete file is that of the complete one, and neither program sends `If-Range`. No URL named a file that was incomplete, or whose last picture might continue.

**Fix.** A range that starts at 0 is redirected to a URL with `file_version`: the file's size, and whether it was incomplete or omitted its last picture. Any node reproduces that reply, or answers 409.
A node also remembers the last 16,384 URLs with an end for which it has sent a file that was not final. Once such a URL gives another file, a range without `If-Range` that skips bytes gets 409.

| Other option | Why not |
|---|---|
| Serve ranges only with `If-Range` or `file_version` | It closes the bug, but `curl -C -`, wget and any plain `Range` request would fail for every clip, which 0.4 promises to serve. |
| Refuse a clip until the stream has reached its end | It closes the bug too, but ends the promised incomplete reply, and clips up to a live stream's committed offset. |
| Redirect every request | Plain curl follows no redirect, and `wget -c` starts at the first URL again. |
| Record the URL for all nodes | A replicated write per read. Not built. |

**Tests.** `TestMP4ThatWasRequestedBeforeItsEndIsNotResumedWithAnotherFile`. `TestResumedReadHasTheUninterruptedReplyOrFails` now also covers a trim, a restart, and ffmpeg on MP4.

**Cost.** After one early request, that node also refuses `curl -C -` for the complete file of the same URL. The table takes up to 5 MB. Both parts need the minimum release 5.

**Still open.** curl or wget resumes on another node, after a restart, or after the table has dropped the URL (`TestKnownIssueIncompleteMP4IsNotResumedOnAnotherNode`).
That request equals one for the rest of the complete file, so only the first, second or last option can close it.
