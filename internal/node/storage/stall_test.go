package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungSpaceQueryIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, release := newFaultFS(), make(chan struct{})
		store := openTestStore(t, files)
		files.usageRelease.Store(&release)
		time.Sleep((maxStallPolls + 3) * spacePollInterval)
		health := store.Chunks().GetHealth()
		close(release)
		require.True(t, health.IsStalled)
		time.Sleep(2 * spacePollInterval)
		require.False(t, store.Chunks().GetHealth().Failed)
	})
}
