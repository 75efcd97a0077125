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
		Name: "U3 below the minimum", File: "core/cluster/peers/release.go", Test: "core/cluster/membership.TestRelease3IsRefusedAfterTheRaise",
		Original:    "older.release < m.env.Topology.Map().GetMinRelease() // U3",
		Replacement: "older.release < topology.Release3 // U3",
	},
}
