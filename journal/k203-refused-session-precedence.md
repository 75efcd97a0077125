# K203, K25: racing sessions get `unavailable`

**Found by** an independent tester (a model): about one `Hello` in a thousand, after 1.5 to 1.9 s. [K108](k108-distant-session-starves.md) had made it more frequent.

**Cause.** A new session that a majority refused kept its precedence at a minority, which declined the publisher and the seal that confirms the refusal.

**Fix.** A new session's precedence begins once it has a majority. That is a round trip later, so it now lasts 0.5 s, not 0.6 s.

**Test.** `TestSessionWithoutAMajorityHasNoPrecedence`. **Cost.** One more `Prepare`, which nothing waits for, when a session replaces a connected one.

**Still open.** The script still finds a few `unavailable` replies in 5,000. From the code, not traced: a refusal needs a chosen record, and the replicas of an abandoned proposal's segment
report it live for 1.4 s of the takeover's 1.5 s. Its proposer could tell the probe that it has closed that segment. There was no time to try that.

`e2e/knownissues/testdata/handoff/k203_refused_session_keeps_precedence.py` shows what remains.
