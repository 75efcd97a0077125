package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestKnownIssueReadLagExceedsItsLimitUnderBackboneLoss(t *testing.T) {
	knownissue.ReportOutcome(t, "K46")
	testenv.RequireNetworkNamespaces(t)
	_, report := runBenchProcess(t, "--workload", writeWorkload(t, `
duration_s: 30
packets: {enabled: true, loss_percent: 0.5, allow_bbr: false}
sites: [{name: ams, region: west}, {name: mil, region: central}, {name: sto, region: north}, {name: mad, region: south}, {name: ist, region: east}]
rtt_ms: [[ams, mil, 20], [ams, sto, 30], [ams, mad, 40], [ams, ist, 80], [mil, sto, 50],
         [mil, mad, 40], [mil, ist, 80], [sto, mad, 70], [sto, ist, 90], [mad, ist, 120]]
broadcasters: [{count: 100, keyframe_ratio: 5, access_rtt_ms: 40, site_weights: {ams: 8, mil: 5, sto: 3, mad: 2, ist: 2}}]
readers: [{count: 60, start_s: [6, 8]}]
`))
	require.Less(t, report.getNumber("read_lag_ms", "max"), 3000.0, "read_lag_ms.max")
}
