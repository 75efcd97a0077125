# K1941: `live.m3u8` had no video on a node that started after the only parameter sets

**Found by** a review (a model), as the part of K1607 in which nodes list different playlists. It needs a pipe whose encoder sends its SPS and PPS once.

**Cause.** A window's `Demuxer` had only the sets since its first chunk.

**Fix.** The window asks package `hls` for the sets that `index.m3u8` adds to that segment. They last as long as their first copy is retained.

**Test.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification`, three of whose 24 streams fail without it.

**Cost.** For such a stream, a first viewer makes the node read the first segment of the timeline.
