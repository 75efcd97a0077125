package localcluster

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// defaultRoundTripsMs is keyed by pairs of sites in alphabetical order.
var defaultRoundTripsMs = map[[2]string]int{
	{"ams", "mil"}: 20, {"ams", "sto"}: 30, {"ams", "mad"}: 40, {"ams", "ist"}: 80,
	{"mil", "sto"}: 50, {"mad", "mil"}: 40, {"ist", "mil"}: 80,
	{"mad", "sto"}: 70, {"ist", "sto"}: 90,
	{"ist", "mad"}: 120,
}

// DefaultSpec returns five cities in five regions, 20 to 120 ms apart: Amsterdam, Milan,
// Stockholm, Madrid and Istanbul.
func DefaultSpec(directory string) Spec {
	return Spec{
		Directory: directory,
		Sites: []Site{
			{Name: "ams", Region: "west", NodeCount: 1},
			{Name: "mil", Region: "central", NodeCount: 1},
			{Name: "sto", Region: "north", NodeCount: 1},
			{Name: "mad", Region: "south", NodeCount: 1},
			{Name: "ist", Region: "east", NodeCount: 1},
		},
		GetRoundTrip: func(a, b topology.Node) time.Duration {
			return time.Duration(defaultRoundTripsMs[[2]string{min(a.Site, b.Site), max(a.Site, b.Site)}]) * time.Millisecond
		},
	}
}
