# K27: a segment URL worked for ever, and revoking a derived token revoked its parent

**Found by** an independent reviewer (a model). **Tests:** `TestSegmentURLsExpireAndAreSharedByNodes`,
`TestLiveURLIsConstantAndThatOfRelease3`, `TestRevocationReachesDescendantsAndNoAncestor`.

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

## Constant URLs

RFC 8216, section 6.3.4, has a client compare URLs between reloads, and hls.js 1.6.0 to 1.6.7 stop with `levelParsingError` at any difference. The test above had used only 1.7.5,
which ignores the query. A URL changed when a replay reached 30 minutes, at each renewal, and when a signing key was activated.

A URL that is constant, shared by all viewers and listed for an unknown time cannot expire. One property had to give way:

| Option | Result |
|---|---|
| No expiry while the stream is open | A former viewer of a permanent stream keeps all access, and a new session revives old URLs. |
| A URL for each viewer, which redirects to a shared one | Exact revocation. But every segment costs each viewer a request to a node, and a long replay cannot share its cached text. Not built. |
| The token's expiry, rounded up, in every playlist | Live viewers would no longer share URLs, would keep access for the token's lifetime, and would all see a change at the upgrade. |
| That for a replay only; the first period for a live playlist | Chosen. The token is part of the playlist's URL, so its expiry and key are constant. |

A replay that ended an hour ago is not reloaded, and keeps the short-lived URLs above. Any other replay URL lasts 12 hours longer than the token, because a player loads an ended playlist once, possibly with a token of minutes. A backlog over 100 minutes old is listed with
URLs that have expired, so a node accepts those for the last 5 minutes of an open broadcast.

In Chromium, for 45 s across a key activation, with a live playlist, a short replay and one that passed 30 minutes: hls.js 1.6.7 failed in 3 of 3 with 3028b0d, and 1.6.0 and 1.6.7 in 0 of 6 now.
Across a rolling upgrade the live playlist continued, and both replays failed. Their old URLs depend on the time of the request, so no rule can continue them.

**Tests.** `TestGrowingReplayKeepsItsSegmentURLs`, `TestLiveURLIsConstantAndThatOfRelease3`, `TestExpiredURLIsValidOnlyAtTheEndOfAnOpenBroadcast`, `TestActivationOfASigningKeyChangesNoSegmentURL`.

## URLs outlasted their token (K27a, K27b), and an `init` URL its expiry

**Found by** a tester (a model). With a token of a year, a replay's URLs worked for a year after the revocation, and any other for hours. The exception for a backlog took
an initialization segment for a recent one, so its URL never expired.

**Cause.** One URL had to be constant, shared and revocable. **Fix.** Release 5 has [two URLs](../viewer-urls.md). The exception for a backlog and the URLs without an expiry are gone,
and with them the tests above that asserted either. The expiry rules of release 4 remain only below the minimum release 5.

**Tests.** `e2e.TestNoListedURLOutlastsItsToken`, `e2e.TestViewersShareTheSegmentsOfACachingProxyUntilADeletion`, `auth.TestViewerURLLastsAsLongAsItsToken`.
