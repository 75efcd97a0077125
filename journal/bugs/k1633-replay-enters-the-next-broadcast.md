# K1633: the status page's replay jumped into the next broadcast, or stopped early

**Found by** a tester (a model). 6 of 13 replays showed the next broadcast's live video after a quick restart, and 6 of 8 stopped at the end that they had while the stream was live.

**Cause.** The replay of an ended stream had no end in its URL. A replay was extended only by a status with the same broadcast, which a poll can miss. The playlist link named no broadcast.

**Fix.** An ended replay has its end offset. One whose end the page has missed is loaded by its broadcast's ID, which the link has too.

**Test.** `TestBrowserStatusPageReplaysOneWholeBroadcastAfterTheNextBegins`. **Cost.** None.

The flash of the first frame is in [K1634](k1634-status-page-faults.md).
