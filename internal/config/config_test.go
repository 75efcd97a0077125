package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const twoSites = `nodes:
  - {name: ams/1, region: west, host: 10.0.1.1}
  - {name: mil/1, host: "fd00::1"}
`

func listKeys(prefix string, mapping map[string]any) (keys []string) {
	for key, value := range mapping {
		nested, _ := value.(map[string]any)
		keys = append(append(keys, prefix+key), listKeys(prefix+key+".", nested)...)
	}
	return keys
}

func TestCommentedFileHasEveryKeyWithItsDefault(t *testing.T) {
	for _, text := range []string{DefaultNodeFile, "\ufeff" + strings.ReplaceAll(DefaultNodeFile, "\n", "\r\n")} {
		var decoded Node
		require.NoError(t, Decode([]byte(text), &decoded))
		require.Equal(t, DefaultNode(), decoded)
	}
	encoded, err := yaml.Marshal(DefaultNode())
	require.NoError(t, err)
	var expected, actual map[string]any
	require.NoError(t, yaml.Unmarshal(encoded, &expected))
	require.NoError(t, yaml.Unmarshal([]byte(DefaultNodeFile), &actual))
	require.ElementsMatch(t, listKeys("", expected), listKeys("", actual))
}

func TestLoadNodeResolvesPathsAndKeepsDefaults(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, NodeFileName)
	require.NoError(t, os.WriteFile(path, []byte("data_directory: /data\npeer:\n  key_file: keys/peer.key\nclient:\n"), 0o600))
	node, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, "/data", node.DataDirectory)
	require.Equal(t, filepath.Join(directory, "keys", "peer.key"), node.Peer.KeyFile)
	require.Equal(t, DefaultNode().Client.Listen, node.Client.Listen)
	require.False(t, node.Client.PlainHTTP)
	require.Zero(t, node.Debug)
}

func TestNodeErrorsNameTheKey(t *testing.T) {
	for text, expected := range map[string]string{
		"data_dir: x":                            `line 1: unknown key "data_dir", expected one of: archive,`,
		"peer:\n  port: 1":                       `line 2: unknown key "peer.port"`,
		"peer: 7000":                             "bad value for peer: expected a mapping",
		"drain_timeout: 15":                      "bad value for drain_timeout: expected a duration",
		"drain_timeout: -1s":                     "drain_timeout is -1s",
		"storage: {max_segment_size: large}":     "bad value for storage.max_segment_size",
		"storage: {max_segment_size: '1,5 MB'}":  "bad value for storage.max_segment_size",
		"storage: {max_segment_size: 128}":       "storage.max_segment_size is 128 B, expected 64 KiB to",
		"retention: {max_stream_size: 500}":      "retention.max_stream_size is 500 B, expected 64 KiB to",
		"retention: {max_age: -1h}":              "retention.max_age is -1h",
		"archive: {omit_third_copy: true}":       "requires archive.survives_site_loss",
		"archive: {survives_site_loss: true}":    "archive.endpoint must be a URL",
		"archive: {endpoint: 'https://a:b@s3'}":  "without credentials",
		"archive: {endpoint: 'http://s3'}":       "expected https",
		"archive: {endpoint: 'https://s3'}":      `archive.bucket is ""`,
		"log_level: verbose":                     "bad value for log_level",
		"max_cpu_count: all":                     "bad value for max_cpu_count: expected a number",
		"log_level: info\nlog_level: warn":       `"log_level" already defined`,
		`data_directory: ""`:                     "data_directory is empty",
		"client: {listen: 7443}":                 `client.listen is "7443"`,
		"client: {plain_http: true}":             "client.plain_http requires a loopback address",
		"debug: {listen: ':6060'}":               "expected a loopback address",
		"debug: {conditions_file: faults.json}":  "debug.listen",
		"log_level: info\n---\nmax_cpu_count: 1": "more than one YAML document",
		"text":                                   "bad value for the file",
		strings.Repeat("#", maxFileBytes+1):      "larger than",
	} {
		node := DefaultNode()
		require.ErrorContains(t, Decode([]byte(text), &node), expected)
	}
}

func TestTopologyDefaults(t *testing.T) {
	var layout Topology
	require.NoError(t, Decode([]byte(twoSites+`  - {name: zürich/a, peer_address: "z.internal:1", client_url: "https://z.example/"}`), &layout))
	require.Equal(t, []topology.Node{
		{ID: "ams/1", Site: "ams", Region: "west", PeerAddress: "10.0.1.1:7000", ClientURL: "https://10.0.1.1:7443"},
		{ID: "mil/1", Site: "mil", Region: "mil", PeerAddress: "[fd00::1]:7000", ClientURL: "https://[fd00::1]:7443"},
		{ID: "zürich/a", Site: "zürich", Region: "zürich", PeerAddress: "z.internal:1", ClientURL: "https://z.example"},
	}, layout.ListNodes())
	require.Equal(t, layout.ListNodes(), NewTopology(layout.ListNodes()).ListNodes())
}

func TestTopologyErrorsNameTheNode(t *testing.T) {
	for entry, expected := range map[string]string{
		"{name: mil/2, host: c}":                           "in 2 sites",
		"{name: mil/1, host: c}":                           "nodes[1] and nodes[2] both have the name mil/1",
		"{name: sto/1, host: 10.0.1.1}":                    "both have the peer_address 10.0.1.1:7000",
		"{name: ams/2, region: east, host: c}":             `site "ams" is in both`,
		"{name: ../1, host: c}":                            `nodes[2]: name is "../1"`,
		"{name: sto/1}":                                    `nodes[2]: host is ""`,
		"{name: sto/1, host: 'c:7000'}":                    "without a port",
		"{name: sto/1, address: c}":                        `line 4: unknown key "nodes[2].address"`,
		"{name: sto/1, host: c, client_url: c}":            `client_url is "c"`,
		"{name: sto/1, host: c, client_url: 'http://c:1'}": "http requires a loopback",
	} {
		require.ErrorContains(t, Decode([]byte(twoSites+"  - "+entry), &Topology{}), expected)
	}
}

func FuzzDecodeNode(f *testing.F) {
	f.Add(DefaultNodeFile)
	f.Add("peer: &a {listen: ':1'}\nclient: {<<: *a, plain_http: 3}")
	f.Fuzz(func(t *testing.T, text string) {
		node := DefaultNode()
		err := Decode([]byte(text), &node)
		if err == nil && node.Client.PlainHTTP {
			require.True(t, IsLoopback(node.Client.Listen))
		}
	})
}
