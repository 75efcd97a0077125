# K135: RTMP pings prevented the idle timeout

**Found by** an independent tester (a model). An encoder that sent only pings stayed `live`.

**Cause.** Every read restarted the timeout.

**Fix.** Only the bytes of a media message restart it, so a large frame on a slow link still does.

**Test.** `TestOnlyMediaPreventsTheIdleTimeout`. **Cost:** none.
