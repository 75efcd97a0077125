# K523: a browser test lost its click

**Found by** a developer (a model) who repeated the e2e tests. `TestBrowserStatusPageShowsALostQuorum` failed once in 9 runs: the click on a stream opened nothing.

**Cause.** The cluster section can render between mousedown and mouseup, which moves the link. With that reply delayed and the button held for 200 ms, 8 of 40 clicks were lost.

**Fix.** `openStatusPage` waits for that section. `clickElement` checks that a pointer can reach the element, and then dispatches one click event. The same experiment lost 0 of 87. No assertion changed.

**Test.** The status page tests. **Cost:** none.
