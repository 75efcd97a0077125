# K985: live parts after an audio pause

**Problem.** The packager takes the audio format from the frames, and keeps it until a discontinuity. A node that starts its window in a pause
of only the audio has none, so its initialization segment has one track, and its parts omit the audio until the next segment. With a pause of 14 s,
a node that started before it and one that started in it served different bytes for three parts and their segment. hls.js 1.7.5 fails with
`bufferAppendError` when a later initialization segment adds a track.

| Option | Cost |
|---|---|
| Forget the format after a segment without audio | Every viewer's player then fails at the pause |
| Omit the audio of the first segment after a pause on every node | Every viewer loses up to one GOP of audio, and a late node still adds a track |
| Name the initialization segment in each URL | A node with another one replies 404 to parts whose bytes are equal |
| Take the format from the HLS index, and fill pauses with silence as `index.m3u8` does | The most work |

**Choice.** The first half of the last option. If a node's first segment lacks its declared audio, the node reads the format from the first segment
of the timeline, which has every track that the timeline started with. If that segment is unavailable, the request fails.
The silence, and the 404 below, are the subject of [K986](k986-live-pause-of-one-track.md).

**The rest.** That lookup cannot be complete: retention may have trimmed all earlier audio. A test that starts a packager at each segment also found
different bytes where the audio starts late, with no retention. No lookup can restore trimmed frames, so the name of each part and segment now has a hash of
the tracks that it carries: codec, sample rate and channel count, which is all that a fragment takes from earlier frames. A node with other tracks replies 404.
Unlike the third option, the hash omits the video's parameter sets, on which no fragment depends. The lookup stays, since it makes that refusal rare.
