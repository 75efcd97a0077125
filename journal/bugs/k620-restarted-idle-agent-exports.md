# K620: an agent that was idle at an end exported its next broadcast

**Found by** an independent tester (a model), as a regression of the first fix of [K35](k35-dead-encoder-behind-an-agent.md). An agent with a spool was idle at
`baton end`. Its next broadcast started in an uplink outage, during which it restarted. It then exported that input to a file, and exited with 1.

**Cause.** The agent had missed the end, and so spooled the new input in the ended session.

**Fix, tests and cost.** Those of [K610](k610-idle-agent-loses-the-next-broadcast.md). The tester's case now stores 240 of 240 frames.
