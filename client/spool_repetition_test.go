package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestFinishedUploadIsStoredOnce(t *testing.T) {
	for content, expected := range map[string]string{"abcdef": "abcdef", "abcdefgh": "abcdefgh", "abcdeX": "abcdefabcdeX", "abc": "abcdefabc"} {
		t.Run(content, func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				directory := t.TempDir()
				require.NoError(t, cluster.publishFile(directory, "abcdef"))
				for range 3 {
					require.NoError(t, cluster.publishFile(directory, content))
					require.Equal(t, expected, cluster.readLog())
				}
			})
		})
	}
}

func TestSlowRepetitionOfAFinishedUploadStartsNoSession(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		publisher, err := cluster.openFilePublisher(unsyncedFileSystem, directory, "abcdef")
		require.NoError(t, err)
		time.Sleep(time.Minute) // The clock is virtual.
		require.False(t, publisher.GetStatus().IsConnected)
		writeText(t, publisher, "abcdef")
		require.NoError(t, errors.Join(publisher.End(t.Context()), publisher.Close()))
		require.EqualValues(t, 6, publisher.GetStatus().AckedOffset)
	})
}

func TestFinishedUploadIsRefusedAfterAnotherSessionUntilTheSpoolIsExported(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		require.NoError(t, cluster.publishFile(t.TempDir(), "XYZ"))
		for range 2 {
			err := cluster.publishFile(directory, "abcdef")
			require.Equal(t, protocol.CodeSessionReplaced, protocol.GetCode(err))
			require.ErrorContains(t, err, "already uploaded, up to offset 6")
		}
		_, err := ExportSpool(directory)
		require.NoError(t, err)
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		require.Equal(t, "abcdefXYZabcdef", cluster.readLog())
	})
}

func TestOtherInputAfterAFinishedUploadRecoversNothing(t *testing.T) {
	runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
		directory := t.TempDir()
		require.NoError(t, cluster.publishFile(directory, "abcdef"))
		publisher, err := cluster.openFilePublisher(unsyncedFileSystem, directory, "UVWXYZ")
		require.NoError(t, err)
		require.Zero(t, publisher.GetStatus().RecoveredBytes)
	})
}
