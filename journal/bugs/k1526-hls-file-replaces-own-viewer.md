# K1526: at the reader limit, a request for an HLS file disconnected a viewer of the same token

**Found by** a tester (a model), as a regression of K1493. With one token for all viewers, 24 such requests closed 2 to 8 RTMP readers.

**Cause.** A file's URL does not show its root token, so its connection counts for its stream. One token's viewers were thus several tenants.

**Fix.** Such a request replaces no reader, and gets `overloaded` at the limit, as in 0.4.

**Test.** The last tenant of `TestReaderReplacesOneOfTheTenantThatHasMost`.

**Cost.** While one token holds every reader connection, other tokens get their playlists, but not their files. That stays open: the cure is a URL that names its root token.
