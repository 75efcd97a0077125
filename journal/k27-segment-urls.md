# K27: a segment URL worked for ever, and revoking a derived token revoked its parent

**Found by** an independent reviewer (a model). **Tests:** `TestSegmentURLsExpireAndAreSharedByNodes`,
`TestURLIsConstantWhileLiveAndOutlastsItsPlaylist`, `TestRevocationReachesDescendantsAndNoAncestor`.

## Problem

A segment URL was valid as long as the signing key, so nothing withdrew a viewer's access. It must still be the same for all viewers
and nodes, or a CDN stores a copy for each, and the same in every reload of a live playlist.

## Expiry

Only the chosen design was built.

| Option | Result |
|---|---|
| The viewer's token or its expiry in the URL | Exact revocation, but no sharing between viewers. |
| The current hour, plus one | Every URL of every live playlist changes on the hour, and all CDN entries miss together. |
| The segment's time plus a constant | Constant, but already expired for a replay, or for a spool that arrives late. |
| The end of an hourly period whose phase is the segment's time, plus an hour | Chosen. A live segment leaves its playlist within its first period, and renewals of recordings are spread over the hour. |

A replay adds its duration in whole hours, because a player loads an ended playlist once. The cost is that a CDN fetches a recording
again each hour, where it was each day, and that a node signs its cached pages again.

A replay that is still growing is reloaded, so its listed URLs change once an hour. Constant ones would have to outlast a broadcast of unknown length,
and so would a revoked viewer's access. With a new query in every reload, hls.js 1.7.5, Chromium 156 and ffmpeg played 40 s without an error. Safari was not tried.

The expiry is in the query. An older node ignores text after `.ts` and signs the whole file name, so an expiry there would have worked
on both releases. But the path would then change within a growing replay. Upgraded nodes instead issue the old format for as long
as heartbeats show an older node.

## Derived tokens

A derived token had its parent's ID. It now has its own, and lists its ancestors: with only the root, a viewer could escape a revocation
by deriving another token first. An older node ignores that list, so the shared ID remains while heartbeats show one.
