package lease

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/host"
	"github.com/covey-live/baton/internal/storage"
)

// BenchmarkRegisterUpdate measures the store's part of one vote, in bursts like those of a storm.
func BenchmarkRegisterUpdate(b *testing.B) {
	const streamCount, burstSize = 8000, 500
	loop := host.NewLoop()
	store, err := storage.Open(storage.Config{Directory: b.TempDir(), Run: loop.Run, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	require.NoError(b, err)
	defer store.Close()
	registers, value := &table{store: store.Registers()}, make([]byte, 300)
	var pending sync.WaitGroup
	for index := 0; b.Loop(); index++ {
		pending.Add(1)
		loop.Run(func() {
			key := newRecordID(fmt.Sprint("stream-", index%streamCount)).formatKey(index % streamCount % 256)
			stored := registers.getRegister(key)
			registers.writeRegisters([]registerChange{{key: key, stored: stored, next: register{Promised: stored.Promised + 1, Value: value}}}, pending.Done)
		})
		if index%burstSize == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}
