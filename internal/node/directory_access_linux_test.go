package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
)

func TestConfigurationCheckRefusesADataDirectoryThatCannotBeCreated(t *testing.T) {
	directory := t.TempDir()
	diskPath := filepath.Join(directory, "disk")
	require.NoError(t, provision.WriteFile(filepath.Join(directory, config.NodeFileName), []byte("data_directory: "+diskPath+"/baton/data")))
	require.NoError(t, provision.WriteCluster(directory, testLayout))
	configFile := filepath.Join(provision.GetNodeDirectory(directory, "a/1"), config.NodeFileName)
	_, err := CheckConfiguration(configFile)
	require.NoError(t, err)
	require.NoDirExists(t, diskPath)

	// Unlike a file mode, a dangling link also stops root.
	require.NoError(t, os.Symlink("unmounted", diskPath))
	_, err = CheckConfiguration(configFile)
	require.ErrorContains(t, err, diskPath+" is not a writable directory")
}
