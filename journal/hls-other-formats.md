# A playlist listed segments that were not MPEG-TS

**Cause.** A playlist was built from chunk headers alone, and a client may set keyframe flags on any payload. It answered 200, and each segment 400.

| Option | Result |
|---|---|
| The owner marks other formats | A new stored flag, which existing streams lack. |
| Probe every segment, or every log segment | Further reads for each, also from the archive. |
| Probe 8 KiB of the first listed segment of each session | Chosen. One cached read per session. A session that changes its format in the middle is not detected. |

The probe also covers the last 8 KiB of the chunks that it has read. With the first alone, a file that began with more foreign bytes lost its playlist.

Omitting a session between two others would renumber the later segments once retention passes it, which stops a player. A replay is therefore refused with the offset to start from.

**Test.** `TestPlaylistListsOnlyMPEGTS`.
