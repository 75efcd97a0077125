# K1628: `baton forward` succeeded although its target refused everything

**Found by** testers (models), with a wrong password for MediaMTX.

**Cause.** `NetStream.Publish.Start` counted as success. MediaMTX sends it first, and refuses up to 6 s later by closing. RTMP has no other confirmation: byte acknowledgements also precede that refusal.

**Fix.** A target has accepted the stream once a connection has lasted 8 s, or has reached the end of the broadcast with no failure before it. After an early close, the last connection is kept for those 8 s.

**Limit.** A broadcast that ends before the first silent refusal still gives status 0. Keeping every short connection for 8 s would delay its end at the target.

**Tests.** `TestRunFailsOnlyIfATargetKeepsNoConnection`, `TestRunFailsIfATargetRefusesAllMedia`.

**Cost.** A target that fails for good within its first 8 s now gives status 1.
