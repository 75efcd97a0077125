# K1627: `baton forward` split URLs wrongly

**Found by** testers (models). MediaMTX refused `rtmp://HOST/NAME?user=U&pass=P`, and YouTube's `live2?backup=1/KEY` got a wrong key.

**Cause.** `splitStreamKey` split the decoded path and appended the query. Services write their URLs for ffmpeg, which splits the text.

**Fix.** `rtmp.ParseTargetAddress` does the same. It omits ffmpeg's conventions for playback, such as `mp4:` before a key that ends in `.mp4`. Replies also hide a query in the application.

**Tests.** `TestTargetURLIsSplitAsByFFmpeg`, `TestReplyOfATargetShowsNoSecret`.

**Cost.** A path of over three elements, a percent escape, and a slash in the query now have ffmpeg's meaning.
