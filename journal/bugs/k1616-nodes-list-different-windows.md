# K1616: nodes listed different windows

**Found by** a tester (a model). With keyframes 6 s apart, a node with a new viewer listed 7 s, and replied 404 to two of three segments of another node.

**Cause.** A running window kept three target durations, and a new one loaded 10 s.

**Fix.** `boundsTracker` derives the window from the headers of the chunks, for the index and the packager alike.

**Test.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification`.

**Cost.** A first viewer makes the node package about 18 s of the stream, where it was 12 s.
