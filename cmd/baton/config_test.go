package main

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config/provision"
)

func TestClusterWithDifferentDeletionSettingsIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, provision.WriteFile("topology.yaml", []byte("nodes: [{name: a/1, host: 192.0.2.1}, {name: b/1, host: 192.0.2.2}, {name: c/1, host: 192.0.2.3}]")))
	require.NoError(t, provision.WriteFile("baton.yaml", []byte("retention: {max_age: 720h}")))
	loadWithOverride := func(override string) error {
		require.NoError(t, provision.WriteFile("overrides/b.yaml", []byte(override)))
		_, _, err := loadUniformCluster("topology.yaml", ".")
		return err
	}
	require.NoError(t, loadWithOverride("max_streams: 5"))
	require.ErrorContains(t, loadWithOverride("retention: {max_age: 10s}"), "retention.max_age=10s")
	require.ErrorContains(t, loadWithOverride("archive: {endpoint: 'https://s3.example', bucket: video}"), `archive.bucket="video"`)
	require.NoError(t, provision.WriteFile("baton.yaml", []byte("archive: {endpoint: 'https://s3.example', bucket: video}")))
	require.NoError(t, loadWithOverride("archive: {endpoint: 'https://private.example'}"))
}

func TestInitDistributesNewSecretsAfterTheLossOfASite(t *testing.T) {
	t.Chdir(t.TempDir())
	runInit := func(topologyFile, directory string) error {
		command := newInitCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--topology", topologyFile, "--directory", directory})
		return command.Execute()
	}
	const remainingNodes = "nodes:\n- {name: b/1, host: 192.0.2.2}\n- {name: c/1, host: 192.0.2.3}\n"
	require.NoError(t, provision.WriteFile("topology.yaml", []byte(remainingNodes+"- {name: a/1, host: 192.0.2.1}")))
	for _, path := range []string{"cluster/overrides/a.yaml", "cluster/overrides/a/1.yaml"} {
		require.NoError(t, provision.WriteFile(path, []byte("max_streams: 5")))
	}
	require.NoError(t, runInit("topology.yaml", "cluster"))

	require.NoError(t, provision.WriteFile("topology.yaml", []byte(remainingNodes)))
	require.ErrorContains(t, runInit("topology.yaml", "new"), "in 2 sites")
	require.NoError(t, runInit("cluster/initial-map.yaml", "new"))
	expectedKeys, err := os.ReadFile("new/signing-keys.yaml")
	require.NoError(t, err)
	require.NoError(t, provision.WriteFile("cluster/signing-keys.yaml", expectedKeys))
	require.NoError(t, runInit("topology.yaml", "cluster"))
	keys, err := os.ReadFile("cluster/nodes/b/1/signing-keys.yaml")
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)

	require.NoError(t, provision.WriteFile("topology.yaml", []byte("nodes: []")))
	require.ErrorContains(t, runInit("topology.yaml", "cluster"), "nodes is empty")
}
