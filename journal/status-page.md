# The status page

## Problem

The page kept its last reply on screen, in green, after its node died, quorum was lost, the token expired or the stream was deleted. Its player chose a playlist once, blamed the codec for every error, and failed 9 of 12 live joins with a 250-frame GOP. Its playlist links held the operator's token.

## Staleness

One function, `runPoll`, marks a section as stale after a failed request, and also by a timer. The timer is needed because a paused node fails no request.

Other nodes are links. Fetching from them in the same page would save entering the token again, but needs a content security policy that allows every host, and a browser reports an untrusted certificate there like a dead node. That option was not built.

## Player

The player is still the browser's own. Once segments started only at keyframes ([hls-segments.md](hls-segments.md)), it played 12 of 12 joins without an error, so the 389 KB of hls.js were not needed. Three behaviors of Chromium 156 shape the code:

| Behavior | Consequence |
|---|---|
| It treats a playlist without `EXT-X-ENDLIST` as live. | The replay of an open stream passes an `end_offset` below the committed offset. |
| Its error does not give the node's reply. | The page requests the playlist and two segments itself. It blames the browser only after two failures while those succeed. |
| After a failed playlist reload, it stalled for the 60 s of the test with no error event. | The first version, which waited for that event, showed no cause. The page now checks the source during a stall. |

## Links

| Option | Result |
|---|---|
| No links, or links without a token | The video element needs a URL with a credential anyway, and Firefox users need the links. |
| A signed playlist URL, or a new token with a short lifetime | It would outlive the revocation of the token that created it. |
| A token for one stream with the parent's ID, expiry and key | Chosen. It needs no new state or check. |

## List

A page waited 1 s for the request to a dead node to time out. It now skips the nodes that heartbeats show as unreachable, and takes one round trip. Each owner applies the search to its own streams, so a reply has at most one page of entries. A prefix search would have needed no new message field, but operators often know only a part of a name.

## For a support agent

**Search.** The index of broadcasts has every stream's name, so its listing takes the same `search` as the live list. An index of names would find a rare one among millions of broadcasts faster,
but is a third kind of entry to maintain. The listing is ascending, so the page searches the last day and the time before it separately, and a recent stream is not found last.

**Stutter.** Chromium starts three segments from the end, and reloads the playlist once per target duration. With segments of 1 s and the default target of 2 s, its buffer reached 0 before each reload.

| Live playlist | Joins with a stall after the start, of 8, in 22 s | Least buffer of a join, median |
|---|---|---|
| Default target | 6 | 0 s |
| `target_duration=1` | 0 | 0.7 s |

The page now passes 1, which the node raises to the longest segment. A first experiment with a bare video element, 10 s after the start of a 25 Hz stream, had no stall in four joins; the page itself showed them.

**Jumps.** The player chose its playlist from the state at each poll, and kept a position only for a replay that the user had requested. Returning to live only from an untouched replay was considered,
but the replay that fills a disconnect is itself a jump to 0. Now the state chooses only the first playlist.

**The stream off screen.** On a phone the stream is above the list, and its details load after the tap. Scrolling to its top was not enough: scroll anchoring kept the list in view, and put the title 798 px above it.
