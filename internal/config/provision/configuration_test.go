package provision

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

func TestSharedFileAndOverridesApplyInOrder(t *testing.T) {
	layout := createCluster(t)
	require.NoError(t, CreateSharedFile("."))
	for path, text := range map[string]string{
		"baton.yaml":           strings.Replace(string(readFile(t, "baton.yaml")), "max_age: 0s", "max_age: 720h", 1),
		"overrides/ams.yaml":   "{max_streams: 1, max_cpu_count: 2}",
		"overrides/ams/2.yaml": "max_streams: 3",
	} {
		require.NoError(t, WriteFile(path, []byte(text)))
	}
	require.ErrorContains(t, CheckOverrideNames(".", layout), "overrides/ams/2.yaml applies to no node")
	layout.Nodes = append(layout.Nodes, config.TopologyNode{Name: "ams/2", Host: "192.0.2.4"})
	require.NoError(t, CheckOverrideNames(".", layout))
	require.NoError(t, CreateSharedFile("."))
	require.NoError(t, WriteCluster(".", layout))
	for name, expected := range map[string][]any{"ams/1": {1, 2, ":443"}, "ams/2": {3, 2, ":7443"}, "mil/1": {config.DefaultNode().MaxStreams, 0, ":7443"}} {
		settings, err := config.LoadNode("nodes/" + name + "/baton.yaml")
		require.NoError(t, err)
		require.Equal(t, expected, []any{settings.MaxStreams, settings.MaxCPUCount, settings.Client.Listen}, name)
		require.Equal(t, 720*time.Hour, settings.Retention.MaxAge, name)
		require.Equal(t, config.ServiceDataDirectory, settings.DataDirectory, name)
	}
}

func TestEditedGeneratedFileIsKept(t *testing.T) {
	const path = "nodes/ams/1/baton.yaml"
	layout := createCluster(t)
	edited := strings.Replace(string(readFile(t, path)), "log_level: info", "log_level: debug", 1)
	require.NoError(t, WriteFile(path, []byte(edited)))
	require.NoError(t, WriteFile("baton.yaml", []byte("max_streams: 1")))
	require.NoError(t, WriteCluster(".", layout))
	require.Equal(t, edited, string(readFile(t, path)))
}

func TestInvalidConfigurationOfTheLastNodeWritesNothing(t *testing.T) {
	for _, path := range []string{"baton.yaml", "overrides/sto/1.yaml", "nodes/sto/1/baton.yaml"} {
		layout := createCluster(t)
		certificate := readFile(t, "nodes/ams/1/node.crt")
		require.NoError(t, WriteFile(path, []byte("max_streams: 0")))
		err := WriteCluster(".", layout)
		require.ErrorContains(t, err, path)
		require.ErrorContains(t, err, "max_streams is 0")
		require.Equal(t, certificate, readFile(t, "nodes/ams/1/node.crt"))
	}
}

func TestEmptySharedFileIsRefused(t *testing.T) {
	layout := createCluster(t)
	require.NoError(t, WriteFile("baton.yaml", nil))
	require.ErrorContains(t, WriteCluster(".", layout), "baton.yaml is empty")
}

func TestGeneratedFileKeepsLists(t *testing.T) {
	layout := createCluster(t)
	require.NoError(t, WriteFile("baton.yaml", []byte(`load_balancers: {forwarded_for: [10.0.1.5, 10.0.1.6], proxy_protocol: ["::1"]}`)))
	require.NoError(t, WriteCluster(".", layout))
	settings, err := config.LoadNode("nodes/ams/1/baton.yaml")
	require.NoError(t, err)
	require.Equal(t, config.LoadBalancers{ForwardedFor: []string{"10.0.1.5", "10.0.1.6"}, ProxyProtocol: []string{"::1"}}, settings.LoadBalancers)
}
