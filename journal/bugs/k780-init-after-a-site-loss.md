# K780: no secret could be replaced after the loss of one of three sites

**Found by** an independent tester (a model). "A stolen machine" removes the node from the topology, which `baton init` then refused: "nodes are in 2 sites".

**Cause.** The rule for a new cluster applied to every topology. The node's override files were refused too, as typing errors.

**Fix.** Three sites are required only without an initial map. An override is accepted while its node has a directory. The CA rotation
creates its CA from the initial map. Keeping the stolen node in the topology was rejected: it would get a certificate of the new CA.

**Test.** `TestInitDistributesNewSecretsAfterTheLossOfASite`. **Cost:** none.
