# K1460: most exits of `baton publish` discarded its backlog

**Found by** a tester (a model), with default settings. After an outage, `baton end`, a key reset, a takeover or a refused token left 26 of 300 frames, and none on the laptop.
SIGHUP, a second Ctrl-C and a crash did so without a message.

**Cause.** Without `--spool-directory` the backlog was in memory and in unlinked files. Only SIGINT and SIGTERM were handled, once.

**Fix.** A [spool per run](../default-spool.md). The Go and mobile publishers return what no directory holds.

**Tests.** `TestEveryStopKeepsTheBacklog`, `TestRandomCrashesStoreEveryByteOnce`, `TestDefaultAgentThatIsKilledDuringAnOutageStoresEveryFrame`, `TestSecondInterruptMovesTheBacklogToAFile`,
`TestClosedTerminalDeliversTheBacklog`, `TestCloseHandsUndeliveredFramesToTheCaller`. The three tests of the overflow files now run against the state directory. **Cost:** see that entry.
