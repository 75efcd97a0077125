# K1861: a publisher hung on the second session of an earlier run's backlog

**Found by** a tester (a model), by reading. A backlog has two sessions if a run had it as its spool directory, appended input, and delivered nothing.
The next run with the state directory delivered the first session, and then repeated Hellos without a token while its own input waited.

**Cause.** `resetSession` kept `hasRequestedTakeover`, so the second session skipped the takeover check and kept its empty token.

**Fix.** It clears the flag. The second session is exported, and the warning names the file. Its reason, that another publisher has taken the stream, then means the first session.

**Test.** `TestSecondSessionOfABacklogIsExported`. **Cost.** None.
