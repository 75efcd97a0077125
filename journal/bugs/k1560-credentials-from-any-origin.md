# K1560: any origin could send credentials

**Found by** a tester (a model). `data` and `hls` named every origin and allowed credentials. Behind a proxy that turns a cookie into a token, any page could read the viewer's video.

**Fix.** Only the origins in `client.credential_origins` get that, and none by default. A spelling that no browser sends is refused at the start.

**Test.** `api.TestOnlyListedOriginsMaySendCredentialsToMediaRoutes`. **Cost.** A player with `withCredentials` needs the setting.
