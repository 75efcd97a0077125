package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

func TestBootstrapFileInTheStateDirectoryIsUsedOnce(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	_, settings := provisionCluster(t, filepath.Join(stateDirectory, "disk1"))
	path := filepath.Join(stateDirectory, config.BootstrapFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.True(t, hasBootstrapFile(settings))
	(&node{settings: settings}).removeBootstrapFiles()
	require.NoFileExists(t, path)
}
