//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// editConfiguration returns the path of the node's file, after edit has changed it.
func editConfiguration(t *testing.T, node *localcluster.Node, edit func(*config.Node)) string {
	path := filepath.Join(node.Directory, config.NodeFileName)
	settings, err := config.LoadNode(path)
	require.NoError(t, err)
	edit(&settings)
	require.NoError(t, provision.WriteYAML(path, settings))
	return path
}

func TestInitBuildsEveryFileFromTheSharedOne(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startCommand := func(arguments ...string) *process {
		return startBaton(t, append(arguments, "--topology", "../deploy/topology.yaml", "--directory", directory)...)
	}
	writeFile := func(name, text string) {
		require.NoError(t, provision.WriteFile(filepath.Join(directory, name), []byte(text)))
	}
	startCommand("init").requireSuccess()
	require.FileExists(t, filepath.Join(directory, "baton.yaml"))
	startCommand("config", "check").requireSuccess()

	writeFile("baton.yaml", "retention:\n  max_age: 30d")
	startCommand("config", "check").requireFailure("baton.yaml: line 2: bad value for retention.max_age")
	startCommand("init").requireFailure("baton.yaml: line 2: bad value for retention.max_age")

	writeFile("baton.yaml", "retention:\n  max_age: 720h")
	writeFile("nodes/mil/1/baton.yaml", "data_directory: /var/lib/baton")
	startCommand("config", "check").requireFailure("\n  mil/1: retention.max_age=0s\n")
	startCommand("init").requireFailure("\n  mil/1: retention.max_age=0s\n")
	writeFile("nodes/mil/1/baton.yaml", "{data_directory: /var/lib/baton, max_streams: 7, retention: {max_age: 720h}}")
	command := startCommand("init")
	command.requireSuccess()
	require.Contains(t, string(command.stderr.getBytes()), "\n  mil/1: max_streams=7\n")
	require.Contains(t, string(readFile(t, filepath.Join(directory, "nodes/ams/2/baton.yaml"))), "max_age: 720h")
}

func TestAddedNodeGetsTheSharedSettingsOrIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withSites("abc", "d"), func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.Retention.MaxAge = time.Hour }
	})
	path := filepath.Join(cluster.Nodes[3].Directory, config.NodeFileName)
	require.NoError(t, os.Remove(path))
	cluster.startAddition(cluster.Nodes[:3], "d", "--no-wait").requireFailure("node d/1 would have retention.max_age=0s, unlike")
	require.NotContains(t, string(cluster.startClient(cluster.Nodes[:3], "status").requireSuccess()), "d/1")

	require.NoError(t, provision.WriteFile(filepath.Join(cluster.Directory, config.NodeFileName), []byte("retention: {max_age: 60m}")))
	cluster.startAddition(cluster.Nodes[:3], "d", "--no-wait").requireSuccess()
	cluster.startNode(cluster.Nodes[3])
	waitUntil(t, "all four nodes report the same settings", func() bool {
		_, body := cluster.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/cluster")
		return strings.Contains(string(body), `"settings":[{"nodes":["a/1","b/1","c/1","d/1"]`)
	})
}

func TestTopologyCannotChangeAnAddedNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withSites("abc", "d"))
	var layout config.Topology
	require.NoError(t, config.LoadFile(filepath.Join(cluster.Directory, localcluster.TopologyFileName), &layout))
	editedPath := filepath.Join(t.TempDir(), localcluster.TopologyFileName)
	startCommand := func(arguments ...string) *process {
		require.NoError(t, provision.WriteYAML(editedPath, layout))
		return startBaton(t, append(arguments, "--topology", editedPath, "--directory", cluster.Directory)...)
	}
	cluster.startAddition(cluster.Nodes[:3], "d", "--no-wait").requireSuccess()
	cluster.startNode(cluster.Nodes[3])
	startCommand("config", "check").requireSuccess()

	layout.Nodes[3].Region = "other"
	startCommand("config", "check").requireFailure("node d/1 has region=")
	startCommand("init").requireFailure("node d/1 has region=")
}

func TestReloadAndCheckReportInvalidAndChangedSettings(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withSites("abc", ""))
	node := cluster.Nodes[0]
	path := filepath.Join(node.Directory, config.NodeFileName)
	original := readFile(t, path)
	reloadAndWait := func(expectedLog, expectedGauges string) {
		require.NoError(t, node.Reload())
		waitUntil(t, "the node reports "+expectedLog, func() bool {
			gauges := fmt.Sprint(cluster.sumMetric(cluster.Nodes[:1], "baton_configuration_invalid"), cluster.sumMetric(cluster.Nodes[:1], "baton_configuration_restart_required"))
			return gauges == expectedGauges && strings.Contains(string(readFile(t, node.LogFile)), expectedLog)
		})
		require.NoError(t, provision.WriteFile(path, original))
	}
	for expected, edit := range map[string]func(*config.Node){
		"max_streams is 0": func(settings *config.Node) { settings.MaxStreams = 0 },
		"missing.crt":      func(settings *config.Node) { settings.Client.CertificateFile = "missing.crt" },
		"missing-map.yaml": func(settings *config.Node) { settings.InitialMapFile = "missing-map.yaml" },
		"was not written by node a/1": func(settings *config.Node) {
			settings.DataDirectory = filepath.Join(cluster.Nodes[1].Directory, "data")
		},
		"missing-credentials": func(settings *config.Node) {
			settings.Archive = config.Archive{Endpoint: node.URL, Bucket: "video", CredentialsFile: "missing-credentials"}
		},
	} {
		startBaton(t, "config", "check", "--config", editConfiguration(t, node, edit)).requireFailure(expected)
		reloadAndWait(expected, "1 0")
	}

	const passphrase = "a secret passphrase"
	editConfiguration(t, node, func(settings *config.Node) { settings.MaxStreams, settings.Direct.SRTPassphrase = 7, passphrase })
	require.NotContains(t, string(startBaton(t, "config", "check", "--config", path).requireSuccess()), passphrase)
	reloadAndWait(`"changed":"direct.srt_passphrase=(secret) max_streams=7"`, "0 1")
	reloadAndWait("", "0 0")
	cluster.publishBytes(cluster.Nodes[:1], "news", []byte("data"))
}

func TestNodeWithoutArchiveSettingsIsNamed(t *testing.T) {
	t.Parallel()
	cluster, _ := startArchivingCluster(t, true)
	require.NoError(t, cluster.publishFrames(t.Context(), cluster.Nodes[:1], "news", encodeFrameChunks(t, "-t 4"), time.Hour))
	cluster.waitUntilOnlyInArchive("news")
	require.NotContains(t, string(cluster.startClient(cluster.Nodes, "status").requireSuccess()), "settings differ")

	node := cluster.Nodes[4]
	editConfiguration(t, node, func(settings *config.Node) { settings.Archive = config.Archive{} })
	require.NoError(t, node.Terminate())
	cluster.startNode(node)
	cluster.waitForClusterStatus(cluster.Nodes, `settings differ +ist/1: archive.bucket="" .* unlike ams/1 mad/1 mil/1 sto/1 \(archive.bucket="\w`)
	for _, path := range []string{"data", "hls/replay.m3u8"} {
		code, body := cluster.sendRequest(node, http.MethodGet, "/v1/streams/news/"+path)
		require.Equal(t, http.StatusServiceUnavailable, code)
		require.Contains(t, string(body), "node ist/1 has no archive settings")
	}
}
