# K55: four tests failed on work that was not released

**Found by** CI, and by test runs on a branch.

- `TestManyHandshakesMustValidateTheirAddresses` belongs to QUIC, which is [withdrawn](../withdrawn-work.md) with its test.
- `TestWitnessDetectsAReplicaThatLostData` and `TestTailIsDurableBeforeItsRecordIsProposed` failed on the load rewrite, which is also withdrawn. Both pass here.
- `TestBrowserShowsAHandoffOnTheStatusPage` had two causes on later commits, both fixed: [K580](k580-date-steps-skip-a-segment.md) and
  [K523](k523-lost-click.md). Which one failed that run is not known.
