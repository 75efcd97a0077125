package localcluster

import (
	"time"

	"github.com/covey-live/baton/internal/topology"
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
		Sites:     []Site{{"ams", "west", 1}, {"mil", "central", 1}, {"sto", "north", 1}, {"mad", "south", 1}, {"ist", "east", 1}},
		GetRoundTrip: func(a, b topology.Node) time.Duration {
			return time.Duration(defaultRoundTripsMs[[2]string{min(a.Site, b.Site), max(a.Site, b.Site)}]) * time.Millisecond
		},
	}
}
