# K1488: an outage of the archive stopped live.m3u8

**Found by** a tester (a model). Once the first log segment of a live stream was only in the archive, and the store failed, a node's first viewer of `live.m3u8` got 503.

**Cause.** `FindEarlierAudio` indexed the start of the timeline before it checked whether the window lacks audio. `ListRecentSegments` also failed if its extension did, which reaches far beyond the window.

**Fix.** The window's own segment is checked first, and an unavailable start counts as one without audio. The extension's error counts only if the segments that it did index are too few.

**Test.** `TestRecentSegmentsNeedNoArchivedBytes`.

**Cost.** A node that starts in a pause of the audio during such an outage assumes the audio's format.
