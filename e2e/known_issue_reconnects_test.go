package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The storm needs about five idle cores, and collapses on four, as under `taskset -c 0-3`.
func TestKnownIssueStormCollapsesOnTooFewCores(t *testing.T) {
	knownissue.ReportOutcome(t, "K17")
	report := requirePromises(t, "--workload", writeWorkload(t, `
duration_s: 35
sites: [{name: w, region: w, node_count: 2}, {name: c, region: c, node_count: 2}, {name: s, region: s, node_count: 2},
        {name: n, region: n, node_count: 2}, {name: e, region: e, node_count: 2}]
rtt_ms: [[w, c, 80], [w, s, 80], [w, n, 100], [w, e, 120], [c, s, 100], [c, n, 40], [c, e, 100], [s, n, 110], [s, e, 90], [n, e, 60]]
broadcasters:
  - {count: 4, site_weights: {w: 1}}
  - &small {count: 1600, bitrate_kbps: 32, chunk_interval_ms: 250, start_s: [0, 10], site_weights: {w: 1}}
  - {<<: *small, count: 400, site_weights: {c: 3, s: 3, n: 1, e: 1}}
readers: [{count: 20, site_weights: {c: 1, n: 1}}]
faults: [{at_s: 18, type: kill, target: w, spread_s: 10}]
`))
	require.Less(t, report.getNumber("resume_ms", "p99"), 2000.0)
}

func TestKnownIssueStripedBacklogDelaysAcksAfterADrop(t *testing.T) {
	knownissue.ReportOutcome(t, "K48")
	report := requirePromises(t, "--workload", writeWorkload(t, `
duration_s: 40
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [mil, sto, 50]]
broadcasters: [{count: 9, drop_mode: reset, reconnect_to: other_site, access_rtt_ms: 50, bandwidth_kbps: 20000,
                keyframe_ratio: 4, drop_interval_s: 15, drop_duration_s: [0.2, 3]}]
readers: [{count: 1}]
`))
	require.Less(t, report.getNumber("max_ack_delay_ms", "p50"), 600.0, "one connection needs about 400 ms")
}
