package e2e

import (
	"net/http"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

const (
	alertRulesFile = "../deploy/alerts.yaml"
	alertTestsFile = "../deploy/alerts_test.yaml"
)

func TestEveryAlertPassesItsUnitTest(t *testing.T) {
	t.Parallel()
	promtool := testenv.RequireProgram(t, "promtool")
	startProcess(t, exec.Command(promtool, "check", "rules", alertRulesFile)).requireSuccess()
	startProcess(t, exec.Command(promtool, "test", "rules", alertTestsFile)).requireSuccess()
	alertName := regexp.MustCompile(`Baton[A-Z]\w+`)
	require.Equal(t, alertName.FindAllString(string(readFile(t, alertRulesFile)), -1), alertName.FindAllString(string(readFile(t, alertTestsFile)), -1))
}

func TestNodeExportsEveryMetricOfTheAlertsAndDocs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	requireDocumentedMetrics := func() {
		samples, err := cluster.Nodes[0].ReadMetrics(t.Context())
		require.NoError(t, err)
		for _, path := range []string{alertRulesFile, "../docs/monitoring.md"} {
			matches := regexp.MustCompile(`(baton_\w+)(?:\{le=~"(\d+))?`).FindAllStringSubmatch(string(readFile(t, path)), -1)
			require.NotEmpty(t, matches)
			for _, match := range matches {
				series := match[1]
				if match[2] != "" {
					series += `{le="` + match[2] + `"}`
				}
				_, isExported := samples[series]
				assert.True(t, isExported, "%s names %s", path, series)
			}
		}
	}
	requireDocumentedMetrics() // Before any event.

	replaced := startLiveStream(cluster, cluster.Token)
	cluster.publishBytes(cluster.Nodes, "news", []byte("data"))
	replaced.publisher.requireFailure("session_replaced")
	waitUntil(t, "a third copy is acknowledged", func() bool {
		cluster.publishBytes(cluster.Nodes[:1], "news", []byte("data")) // The first segments may precede the third node.
		return cluster.sumMetric(cluster.Nodes[:1], "baton_third_copy_lag_seconds_count") > 0
	})
	requireDocumentedMetrics()
	for _, name := range []string{"baton_takeover_seconds_count", "baton_ack_latency_seconds_count", "baton_publish_refusals_total"} {
		assert.Positive(t, cluster.sumMetric(cluster.Nodes, name), name)
	}

	_, exposition := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/metrics")
	require.NotRegexp(t, `="(news|\w+/1)"`, string(exposition), "a label names a stream or a node")
	linter := startProcess(t, exec.Command(testenv.RequireProgram(t, "promtool"), "check", "metrics"))
	linter.writeInput(exposition)
	linter.requireSuccess()
}
