package storage

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// A crash that is taken for corruption would empty the registers.
func TestRegistersSurviveCrashBeforeEverySync(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	type crashImage struct {
		files      *faultFS
		ackedCount int
		syncPath   string
	}
	var mutex sync.Mutex
	var images []crashImage
	var ackedCount atomic.Int64
	files := newFaultFS()
	files.setHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		for variant := 0; operation == "sync" && strings.Contains(path, "registers") && variant < 4; variant++ {
			count := int(ackedCount.Load())
			images = append(images, crashImage{files.cloneAfterCrash(uint64(len(images)), 50+10*variant), count, path})
		}
		return nil
	})
	for range 3 {
		store := openTestStore(t, files)
		for index := range 9 {
			value := generateChunks(int(ackedCount.Load()), 0, 1, []int{20, 20_000, 70_000}[index%3])[0].Payload
			require.NoError(t, <-store.startWrite(env.KeyValue{Key: fmt.Sprint(ackedCount.Load()), Value: value}))
			if ackedCount.Add(1)%4 == 0 {
				require.NoError(t, store.registers.database.Flush())
			}
		}
		require.NoError(t, store.Close())
	}
	for _, image := range images {
		store := openTestStore(t, image.files)
		entries, err := store.Registers().Scan("", "a", 100)
		require.NoError(t, err)
		assert.GreaterOrEqual(t, len(entries), image.ackedCount, "crash before the sync of %s", image.syncPath)
		assert.Zero(t, store.readMetric("baton_disk_corruptions_total"), "crash before the sync of %s", image.syncPath)
		require.NoError(t, store.Close())
	}
}

func TestManifestIsDurableBeforeItsMarker(t *testing.T) {
	t.Parallel()
	files := newFaultFS()
	var image *faultFS
	files.injectFault("create", "registers/marker.manifest", func() error {
		image = files.cloneAfterCrash(0, 0)
		return nil
	})
	openTestStore(t, files)
	require.Len(t, findFiles(t, image, "/data", "registers/MANIFEST"), 1)
}
