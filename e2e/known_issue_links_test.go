package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// measureBacklogAfter50Seconds returns the unacked bytes of a workload, and leaves out the rest of its run.
func measureBacklogAfter50Seconds(t *testing.T, workload string) uint64 {
	testenv.RequireNetworkNamespaces(t)
	// Other packages' tests run on the same cores. A forwarder that waits for one turns paced packets into a burst, which
	// overflows a shallow queue, and a sender that waits leaves its link idle. journal/quic-selection.md has the measurements.
	command := exec.Command("nice", "--adjustment=-20", testenv.BuildBaton(t), "bench", "--packets", "--workload", writeWorkload(t, "duration_s: 60"+workload))
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	bench, progress := startProcess(t, command), regexp.MustCompile(` 5\d s .* acked, (.*) unacked`)
	require.Eventually(t, func() bool { return progress.Match(bench.stderr.getBytes()) }, 3*time.Minute, time.Second)
	bench.sendSignal(os.Interrupt)
	<-bench.exited
	byteCount, err := humanize.ParseBytes(string(progress.FindSubmatch(bench.stderr.getBytes())[1]))
	require.NoError(t, err)
	return byteCount
}

func TestKnownIssueBacklogOutlastsACutOfAllLinks(t *testing.T) {
	knownissue.ReportOutcome(t, "K18")
	require.Less(t, measureBacklogAfter50Seconds(t, `
sites: [{name: w, region: w}, {name: c, region: c}, {name: s, region: s}, {name: n, region: n}, {name: e, region: e}]
rtt_ms: [[w, c, 80], [w, s, 80], [w, n, 100], [w, e, 120], [c, s, 100], [c, n, 40], [c, e, 100], [s, n, 110], [s, e, 90], [n, e, 60]]
broadcasters:
  - &pair {count: 2, access_rtt_ms: 40, keyframe_ratio: 5, start_s: [0, 6], site_weights: {w: 1}}
  - {<<: *pair, site_weights: {c: 1}}
  - {<<: *pair, site_weights: {s: 1}}
  - {<<: *pair, site_weights: {n: 1}}
  - {<<: *pair, site_weights: {e: 1}}
faults: [{type: slow_link, target: "*", bandwidth_kbps: 40000}, {type: slow_link, target: "*", at_s: 15, duration_s: 5, bandwidth_kbps: 2000}]
`), uint64(10*750_000), "over 1 s of each stream is unacked 30 s after the cut")
}
