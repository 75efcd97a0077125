# K1502: a page lost its undelivered video

**Found by** a tester (a model). A closed or crashed page lost up to 256 MiB. After a failure the page no longer asked before it was closed, and a second failure replaced the offered file.

**Cause.** The backlog was only in memory, and the page had one link.

**Fix.** `BacklogStore` mirrors the backlog in IndexedDB, and a Web Lock marks it as running. The page offers each backlog until the user discards it, and asks while one is not saved.

**Tests.** `TestBrowserOffersTheVideoOfAClosedPage`, `TestBrowserOffersTheVideoThatItCouldNotDeliver`. `TestBrowserKeepsEveryFrameWhileTracksStartChangeAndFail` runs with a full store.

**Cost.** Up to eight transactions per second, for which nothing waits but a successful `end`, for at most 1 s. A crash still loses what was not yet copied, and Node.js has no store.
