package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueCrashAfterTheSpoolIsClearedRepeatsTheFile(t *testing.T) {
	knownissue.ExpectFailure(t, "K300", `actual  : "abcdefabcdef"`)
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		files, crashedDirectory := unsyncedFileSystem, t.TempDir()
		files.remove = func(path string) error {
			err := os.Remove(path)
			if filepath.Base(path) == backupFileName {
				require.NoError(t, os.CopyFS(crashedDirectory, os.DirFS(filepath.Dir(path))))
			}
			return err
		}
		publisher, err := cluster.openFilePublisher(files, t.TempDir(), "abcdef")
		require.NoError(t, err)
		writeText(t, publisher, "abcdef")
		require.NoError(t, errors.Join(publisher.End(t.Context()), publisher.Close()))
		require.NoError(t, cluster.publishFile(crashedDirectory, "abcdef"))
		require.Equal(t, "abcdef", cluster.readLog())
	})
}
