# K1505: `FrameWriter` lacked most rules of Go's marker

**Found by** a tester (a model). A pause of the video stalled the playlist for its whole length. New parameter sets and sample rates had no discontinuity.

**Cause.** It was a second implementation without a comparison.

**Fix.** `marker.ts` and `media_clock.ts` follow `timeline.go` and `mpegts.Clock`.

**Tests.** `TestTypeScriptMarksEqualThoseOfGo`. It passed with 600 seeds; seed 119 had found one difference.

**Cost.** With two tracks, the first frames wait for up to 1 s, as in Go.
