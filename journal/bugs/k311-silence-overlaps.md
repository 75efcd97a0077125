# K311: the silence of consecutive segments overlapped

**Found by** an independent tester (a model), as a regression of the fix of K89: a recording of 30 s with an audio pause had up to 65 s of audio in HLS.

**Cause.** Silence started at the end of the last stored audio, up to 12 s back, although the segments since then had their own.

**Fix.** It starts before its segment only if the previous one needs no silence.

**Test.** `TestSilenceOfConsecutiveSegmentsDoesNotOverlap`. **Cost:** none.
