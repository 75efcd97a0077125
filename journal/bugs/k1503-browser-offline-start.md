# K1503: a browser that went live during an outage recorded nothing

**Found by** a tester (a model). The page said "Not live" until the link returned.

**Cause.** `start` downloaded the AAC encoder first.

**Fix.** The module imports the encoder statically.

**Tests.** `TestBrowserOffersTheVideoThatItCouldNotDeliver` fails every download after the load of the page.

**Cost.** The page's script has 1.4 MB, or 380 kB with gzip, also where the browser has its own encoder.
