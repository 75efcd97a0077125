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
| A token for one stream with the parent's ID, expiry and key | Chosen at first, but revoking it revoked the parent. It now has [its own ID](segment-urls.md#limited-tokens). |

## List

A page waited 1 s for the request to a dead node to time out. It now skips the nodes that heartbeats show as unreachable, and takes one round trip. Each owner applies the search to its own streams, so a reply has at most one page of entries. A prefix search would have needed no new message field, but operators often know only a part of a name.

## A browser that "cannot play it"

The page blamed the browser after two failures, in 12 of 28 opens of a stream that then played. There were two causes, with one error text:

| Cause in Chromium 156 | Evidence | Change |
|---|---|---|
| A live playlist has fewer than three segments. | Eight pages that opened a new stream, with 2 s or 10 s segments, played only from the third on. | The page waits for the third. |
| With the `autoplay` attribute it loads a live playlist while paused, and some joins fail with "Segment queue never had any data". | 13 of 48 joins failed with the attribute, and 0 of 96 with a call of `play()` right after `src` is set. | The page calls `play()`. |

The first answer to the second cause was to retry, and to blame the browser only if the same segments also fail as an ended playlist. That
removed the message, but 3 of 14 joins still failed once. The check remains, for stalls.

## Search

Only live streams were searched, so any inexact name of an ended stream "did not exist". The listing of broadcasts already scans an index with every stream's
name, and now takes the same `search`. An index of names would have been faster for a rare name among millions of broadcasts, but it is a third kind of index entry to maintain.
