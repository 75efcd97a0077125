# K986: a pause of one track in `live.m3u8`

**Problem.** A browser plays only times that both tracks have. The packager wrote only stored frames, so a pause of one track stalled the player. And a node that
found the audio [trimmed](k985-live-parts-after-an-audio-pause.md) replied 404 to the parts that other nodes listed.

## Silence

A part is published after 0.2 s, when ffmpeg's muxer may still hold 0.7 s of audio. The rule must tell that from a pause, and depend only on the log.

| Rule | Result |
|---|---|
| Fill when the audio's timestamps are 0.9 s behind the video's | It would replace all audio of an encoder that sends it later than that. |
| Keep the distance that the tracks had before the pause | It depends on frames that a later node lacks. |
| **Fill when no audio has arrived during 0.9 s of video (kept)** | Silent frames start at multiples of their duration, so the state of any two nodes is equal after one segment. |

That state is in the hash of each name, and a node now loads at least three segments, of which it does not list the first. Stored audio at a time with silence is omitted, since
a browser that sees a decode time step back discards the video up to the next keyframe.

A fixed 0.9 s also replaced continuous audio that arrives in longer batches, as an independent tester (a model) found. The wait is now at least twice the last batch. Frames omitted in 16 s from ffmpeg:

| Options | Fixed | Twice the batch |
|---|---|---|
| AAC at 16 kbps, `-max_delay 5000000` | 45 of 251 | 0 |
| `-chunk_duration 2000000` | 238 of 751 | 0 |
| PES packets of 2.5 s, longer than the first GOP | 393 of 751 | 118, at the start, where a segment without audio looks like a pause |

## The files of another node

| Option | Result |
|---|---|
| Search further back | Nothing restores trimmed frames. |
| One format for all silence | Every viewer of 44.1 kHz would lose up to a GOP of audio after each pause. |
| Adopt the format of a request | The node's own viewers would see listed names change. |
| **Put the format in the name (kept)** | A node with another format packages the stream once more with that one, while it is requested. The signature covers the format. |

A node without any format now declares a track of stereo at 48 kHz, since hls.js fails on a track that is added later. A difference that remains, as in the oldest retained segment, is a 503.

**Tests.** `TestPauseOfTheAudioLeavesNoGapInItsTrack`, `TestNodeThatFindsTheAudioTrimmedServesTheFilesOfAnother`, `TestBrowserPlaysLivePlaylistThroughAnAudioPause`.

## The segment after a wrong guess

A node that had assumed another format omitted the resumed audio until the next keyframe, and its silence was 0.9 s behind. The next segment then had another hash than on other nodes, and each replied 503 to the other's.
Since parts are [cut by media time](../live-playlist-from-the-log.md), silence ends with its segment, and the state counts frames of any format. The test is `TestNodesAgreeAfterAnAssumedAudioFormat`.

The wait for the first audio of a timeline is now 4 s, so PES packets of 2.5 s lose no frame (`TestSilenceReplacesNoAudioThatKeepsArriving`). A published part still cannot take audio that ends a pause late.

## A pause of the video

No picture repeats the last one without transcoding, so `index.m3u8` repeats all pictures since the keyframe, up to 4 MiB. In each part that would be 20 MiB/s.
`live.m3u8` gives the last picture a duration of 2.5 s, continues with parts of audio, and repeats the pictures every 2.5 s and at each segment. A node that starts in the pause reads back to the keyframe.
In a pause of 16 s, hls.js in Chromium stalled once for about 1.5 s, where it had stalled until the video continued. A player that joined in the pause played too.

| Option | Result |
|---|---|
| Detect the pause by audio beyond the usual batch | Sporadic pictures make the pause itself the usual batch. Excluding it made the state depend on where a node started. |
| **1.2 s of audio, and 3.7 s before a repetition (kept)** | A false pause only moves pictures to a later part. |

**Test.** `TestPauseOfTheVideoLeavesNoGapInItsTrack`. **Cost.** Up to two copies of a GOP per 4 s of a pause, and one GOP of memory per stream. An open or larger GOP is K1940.
