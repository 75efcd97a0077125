package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestPromisesHoldOnLossyPacketLinks(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	report := requirePromises(t, "--packets", "--workload", writeWorkload(t, `
duration_s: 10
packets: {congestion_control: reno, allow_bbr: false, loss_percent: 0.5}
broadcasters:
  - &churn {count: 3, bitrate_kbps: 200, start_s: [0, 1], drop_interval_s: 4, drop_duration_s: [0, 0.5], reconnect_to: any}
  - {<<: *churn, drop_mode: blackhole, access_rtt_ms: 30, bandwidth_kbps: 2000, loss_percent: 1}
  - {<<: *churn, drop_mode: new_address}
readers: [{count: 6, zipf_exponent: 0}]
faults: [{at_s: 4, type: partition, target: a, peer: all, duration_s: 4}]
`))
	require.Positive(t, report["handoff_count"])
	require.GreaterOrEqual(t, report.getNumber("start_ms", "p50"), 80.0, "a commit crosses a link of 80 ms")
}

func TestBenchAddsASiteOnPackets(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	_, report := runBenchProcess(t, "--packets", "--workload", writeWorkload(t, `
duration_s: 2
sites: [{name: a}, {name: b}, {name: c}, {name: d}]
broadcasters: [{bitrate_kbps: 200, start_s: 0}]
faults: [{at_s: 1, type: add, target: d}]
`))
	require.Len(t, report["membership_changes"], 1)
}
