# K73: a single encoder on a slow link got `conflict`

**Found by** an independent tester (a model). Of six successive clips one was refused, and 769 of 900 frames were stored.

**Cause.** A closed socket that still delivers its backlog over a slow link waits between packets, like a live encoder. The
takeover fenced it and counted an eviction.

**Fix.** The owner estimates the backlog from wall time minus media time. Only input beyond the media time that the encoder
had reached when the watch began shows a competitor. `baton end` uses the same watch. Ignoring evictions from the same
address was rejected: two encoders behind one address would evict each other forever, and the frames would still be lost.

**Test.** `TestBacklogOfAClosedEncoderIsNotTakenForACompetitor`. **Cost:** replacing an RTMP encoder that is behind and still
sending takes as long as its backlog, up to 20 s. The probe reply has two optional fields.
