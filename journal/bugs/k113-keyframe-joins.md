# K113: keyframe joins collapsed the replicas of a stream

**Found by** an independent tester (a model): of 3,000 viewers, 33 to 626 got media within 30 s.

**Cause.** Every lookup by keyframe or time scanned its segment from the start, and hedging copied the scans to every replica.

**Fix.** A node keeps the marks of a stream's last eight searched segments. Lookups share one scan for each, which reads only the new chunks.
Rejected: a budget alone, which would queue 3,000 equal scans.

**Test.** `TestKeyframeJoinsShareOneScan`. **Cost:** 40 bytes for each mark, until the stream has had no reader for 10 s.
