package main

import (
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
