package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startPrometheus scrapes every node, and returns its own URL.
func (c testCluster) startPrometheus() string {
	var targets []string
	for _, node := range c.Nodes {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(node.URL, "http://")))
	}
	directory := c.t.TempDir()
	configuration := fmt.Sprintf("scrape_configs: [{job_name: baton, scrape_interval: 1s, authorization: {credentials: %q}, static_configs: [{targets: [%s]}]}]", c.Token, strings.Join(targets, ", "))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(configuration), 0o600))
	server := startProcess(c.t, exec.Command(testenv.RequireProgram(c.t, "prometheus"),
		"--config.file", filepath.Join(directory, "prometheus.yml"), "--storage.tsdb.path", directory, "--web.listen-address", "127.0.0.1:0"))
	var match [][]byte
	waitUntil(c.t, "Prometheus listens", func() bool {
		match = regexp.MustCompile(`msg="Listening on".* address=(127\.0\.0\.1:\d+)`).FindSubmatch(server.stderr.getBytes())
		return match != nil
	})
	return "http://" + string(match[1])
}

func TestEveryDashboardQueryReturnsANumber(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(readFile(t, "../deploy/dashboard.json"), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	cluster := startCluster(t, useThreeNearSites)
	prometheusURL := cluster.startPrometheus()
	returnsNumber := func(query string) bool {
		response, err := cluster.HTTPClient.Get(prometheusURL + "/api/v1/query?query=" + url.QueryEscape(query))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NotEqual(t, http.StatusBadRequest, response.StatusCode, query)
		var reply struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		return json.NewDecoder(response.Body).Decode(&reply) == nil && len(reply.Data.Result) > 0 && reply.Data.Result[0].Value[1] != "NaN"
	}
	waitUntil(t, "every node is scraped", func() bool { return returnsNumber(fmt.Sprint("count(baton_ready) == ", len(cluster.Nodes))) })
	cluster.publishBytes(cluster.Nodes, "news", []byte("data"))
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets)
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "10m")
			waitUntil(t, "a number for "+query, func() bool { return returnsNumber(query) })
		}
	}
}
