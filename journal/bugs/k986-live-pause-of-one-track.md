# K986: a pause of one track in `live.m3u8`

**Problem.** A browser plays only times that both tracks have. The packager writes only stored frames, so a pause of one track stalls the player.

**Choice.** Open. `index.m3u8` fills a complete segment. A part is published after 0.2 s, when ffmpeg's muxer may still hold 0.5 s of audio,
so the packager cannot yet tell a pause from late audio. Filler needs a rule for that delay which depends only on the log.
