# Withdrawn work: QUIC and the load rewrite

After 39bfb1f, one line of work mixed bug fixes with a QUIC uplink and a rewrite of load control. It never passed CI as a whole:
`TestManyHandshakesMustValidateTheirAddresses` (QUIC) timed out once, and `TestBrowserShowsAHandoffOnTheStatusPage` failed once
with the changed status page. A branch of the load rewrite also failed two safety tests, `TestWitnessDetectsAReplicaThatLostData`
and `TestTailIsDurableBeforeItsRecordIsProposed` (K55).

With over 160 known bugs, correctness came first. The product is therefore 39bfb1f plus bug fixes. The fixes of that work were
carried over one at a time, each with its test and its own entry here. Its features were not.

Commit **e548b14** has the whole tree, and the merge **74dd659** keeps it in the history without its changes. Read its entries
with `git show e548b14:journal/NAME.md`:

- new there: control-loops, lateness, load-model, reader-handoff, segment-urls and stream-health;
- extended there: uplink (QUIC), cpu, peer-links, spool, simulator and others, which `git diff 39bfb1f e548b14 -- journal` lists.
