# K1130: erased nodes repeated epochs if the survivor returned before the first publisher

**Found by** a tester of [K1103](k1103-bootstrap-without-a-survivor.md)'s fix (a model), on real processes. As there, three of four nodes lost their disks and first started
with a `bootstrap` file, which is outside the fault model. The fourth returned, and 12 of 12 lost names were then published again at epoch 1.

**Cause.** That fix looks for unconfirmed groups at the first takeover. By then the survivor had revoked the bootstrap or, if the three had restarted or its map
was a later one, completed their catch-up. The groups without the survivor kept voting.

**Fix.** A node that has registered in one of its initial groups also makes that check when it gets a later map, or a peer knows an incarnation that it does not.
So does one that already has a later map when it registers in an initial group that does not know it: a survivor whose groups have all moved revokes no bootstrap,
even if it runs throughout. With one stale `bootstrap` file, the peers know the node before any registration, so the epochs stay low.

**Tests.** `TestSurvivorThatPrecedesThePublisherSkipsTheLostEpochs`, `TestLaterMapOfASurvivorSkipsTheLostEpochs`, `TestLaterMapBeforeTheFirstRegistrationSkipsTheLostEpochs`,
`TestStaleBootstrapFileKeepsLowEpochs`.

**Cost.** A new cluster may have epochs of 13 digits if a node crashes within its first catch-up, or gets a change of membership before it has finished that.

**Limit.** K1103's remains: a node learns this only from a survivor's report in a common group, or from its later map.
