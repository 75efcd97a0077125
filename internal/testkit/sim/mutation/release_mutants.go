package mutation

var releaseMutants = []Mutant{
	{
		Name: "U1 a map from a quorum", File: "core/cluster/membership/release.go", Test: "core/cluster/membership.TestNodeWithAnOutdatedMapDoesNotRaiseTheMinRelease",
		Original:    "s.refreshMap(func(err error) { // U1",
		Replacement: "func(done func(error)) { done(nil) }(func(err error) { // U1",
	},
	{
		Name: "U1 every node is reachable", File: "core/cluster/membership/release.go", Test: "core/cluster/membership.TestStoppedNodeDelaysTheRaiseUntilItIsLost",
		Original:    "!status.IsReachable || status.Release",
		Replacement: "status.Boot != 0 && status.Release",
	},
	{
		Name: "U2 only once it is synced", File: "core/lease/min_release.go", Test: "core/lease.TestMinReleaseAppliesOnceItIsSyncedAndOutlastsLaterMaps",
		Original:    "s.WaitUntilSynced(func() { // U2",
		Replacement: "s.env.Post(func() { // U2",
	},
	{
		Name: "U3 below the minimum", File: "core/cluster/topology/release.go", Test: "core/cluster/membership.TestRelease4IsRefusedAfterTheRaise",
		Original:    "r >= max(minRelease, Release4) // U3",
		Replacement: "r >= Release4 // U3",
	},
	{
		Name: "U4 no session below release 4", File: "core/cluster/peers/release.go", Test: "testkit/sim.TestClusterBelowRelease4TakesNoSession",
		Original:    "m.env.HasMinRelease(topology.Release4) { // U4",
		Replacement: "true { // U4",
	},
	{
		Name: "U5 an unadopted store exchanges nothing", File: "core/lease/adoption.go", Test: "core/lease.TestAdoptedStoreOfANamesakeExchangesNothing",
		Original:    "case minRelease >= topology.Release4:",
		Replacement: "case false:",
	},
}
