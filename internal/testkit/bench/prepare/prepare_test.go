package prepare

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

const workloadText = `
sites: [{name: a, region: west, node_count: 3}, {name: b, region: west}, {name: c}]
broadcasters: [{count: 9}]
retention_s: 60`

func prepareRun(directory, hostsText string) error {
	options := Options{WorkloadText: []byte(workloadText), Hosts: Hosts{FirstPort: DefaultFirstPort}, NodeConfig: "max_streams: 7", Directory: directory}
	err := config.Decode([]byte(hostsText), &options.Hosts)
	if err != nil {
		return err
	}
	return WriteFiles(options)
}

func TestNodesOfOneHostGetDistinctPorts(t *testing.T) {
	const hostsText = `{servers: {west: [h0.invalid, h1.invalid], c: [h1.invalid]}, load: {"*": [h2.invalid]}}`
	directory := filepath.Join(t.TempDir(), "run")
	require.NoError(t, prepareRun(directory, hostsText))
	for path, expected := range map[string]string{"h0.invalid/nodes/a/2": ":7003", "h1.invalid/nodes/a/3": ":7003", "h1.invalid/nodes/b/1": ":7005", "h1.invalid/nodes/c/1": ":7001"} {
		settings, err := config.LoadNode(filepath.Join(directory, "hosts", path, config.NodeFileName))
		require.NoError(t, err)
		require.Equal(t, expected, settings.Client.Listen, path)
		require.Equal(t, 7, settings.MaxStreams)
		require.Equal(t, time.Minute, settings.Retention.MaxAge)
	}
	require.ErrorContains(t, prepareRun(directory, hostsText), "exists")
}

func TestInvalidHostsFileWritesNothing(t *testing.T) {
	for hostsText, expected := range map[string]string{
		`{servers: {"*": [h]}}`:                           "at least one entry",
		`{servers: {"*": [../h]}, load: {"*": [h]}}`:      "expected DNS names",
		`{servers: {west: [h]}, load: {"*": [h]}}`:        `servers: site "c" matches the entries []`,
		`{servers: {"*": [h]}, load: {"*": [h], c: [h]}}`: `load: site "c" matches the entries ["*" "c"]`,
		`{servers: {"*": [h], d: [h]}, load: {"*": [h]}}`: `nothing to run in "d"`,

		`{servers: {west: [h], c: [h, i]}, load: {"*": [h]}}`:        "has 2 hosts, but only 1 nodes",
		`{servers: {"*": [h]}, load: {"*": [h]}, first_port: 65534}`: "a port from 1 to 65535",
	} {
		directory := filepath.Join(t.TempDir(), "run")
		require.ErrorContains(t, prepareRun(directory, hostsText), expected)
		require.NoDirExists(t, directory)
	}
}
