# K1440: a later session or an end deleted a remainder (fixed)

**Found by** a tester (a model). A stream's 17th live log deleted its oldest remainder. A publisher that delivered its spool with an empty input ended the stream
below the end of its live log, which was then deleted with 7.5 s of video. In both cases that video had been on air, and had no other copy.

**Cause.** `AddLiveLog` bounded the list by dropping any log. `FindLiveLog` and `closeLiveLogs` assumed that a session which ends the stream has delivered everything.

**Fix.** Only obsolete logs leave the list. The log of a session that has ended the stream has a remainder until its end shows otherwise: a status reads that end,
and the takeover that replaces the session fences the log and records it. If that fence fails, the log keeps its remainder, so a blocked log of an ended session blocks nothing.

**Test.** `TestNoLaterSessionDeletesARemainder`, which replaces a test that asserted the deletion, and `TestEndOfASessionKeepsWhatTheStreamLacks`. Each has a mutant.
The simulator's oracle and the promise check no longer excuse a full list.

**Cost.** The first takeover after a finished live-first session takes the three round trips of a fence, as one after an interrupted session did. Each remainder adds about 20 bytes to the record.
A node of 0.4 still deletes remainders, so the fix holds once the upgrade is complete.
