# K801: a full buffer was taken for a pause

**Found by** a developer (a model), with `TestDatesSurviveRandomFaults`: video that had waited in a pipe was dated up to 78 s late.

**Cause.** The publisher lists a write as a pause if it comes over 2 s after its timestamp. That included the time for which it had blocked the input itself.

**Fix.** That time is exempt until the input has made it up, in the spool's times too.

**Test.** `TestFullBufferShiftsNoDate`. **Cost.** An encoder that stops its timestamps while it is blocked is corrected by the node alone, which may not find the right chunk.
