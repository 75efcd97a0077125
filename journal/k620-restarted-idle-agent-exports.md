# K620: an agent that was idle at an end exports its next broadcast (open)

**Found by** an independent tester (a model), as a regression of [K35](k35-dead-encoder-behind-an-agent.md). An agent with a spool is idle at
`baton end`. Its next broadcast starts in an uplink outage, during which it restarts. It then exports that input to a file, and exits with 1.

**Cause.** The flag with which [K610](k610-idle-agent-loses-the-next-broadcast.md) starts a new session is not in the spool.

**Not tried.** Store the flag, and clear it durably before the first chunk is sent. K35's fix stays: its bug needed only a dead encoder,
and here the export keeps the input.

**Test.** `e2e/knownissues/testdata/network/k620_restarted_idle_agent_exports_next_broadcast.py`.
