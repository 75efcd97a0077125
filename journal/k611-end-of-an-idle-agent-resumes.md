# K611: stopping an idle agent sends `broadcast.resumed`

**Found by** an independent tester (a model). Ctrl-C on an agent that has had no input for 6 s gives `resumed` and then `ended`, at the same offset.

**Cause.** Since [K35](k35-dead-encoder-behind-an-agent.md), that agent must reconnect to end its session.

**Not changed.** The event is documented for every reconnect of a session. None is sent after `broadcasts.timeout`.

**Test.** `TestKnownIssueIdlePublisherEndsWithoutAResume` shows the resume in the client; it does not check the event.
