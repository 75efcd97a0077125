package lease

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/storage"
)

// BenchmarkRegisterUpdate measures the store's part of one vote, in bursts like those of a storm.
// Each stream is updated in two consecutive bursts, as by a Prepare and an Accept.
func BenchmarkRegisterUpdate(b *testing.B) {
	for _, streamCount := range []int{1500, 50_000} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) { runRegisterUpdates(b, streamCount) })
	}
}

func runRegisterUpdates(b *testing.B, streamCount int) {
	const burstSize = 500
	loop := host.NewLoop()
	store, err := storage.Open(storage.Config{Directory: b.TempDir(), Run: loop.Run, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	require.NoError(b, err)
	defer store.Close()
	registers, value := newTable(nil, store.Registers()), make([]byte, 300)
	var pending sync.WaitGroup
	for index := 0; b.Loop(); index++ {
		pending.Add(1)
		loop.Run(func() {
			streamIndex := (index/(2*burstSize)*burstSize + index%burstSize) % streamCount
			key := newRecordID(fmt.Sprint("stream-", streamIndex)).formatKey(streamIndex % 256)
			stored, _ := registers.getRegister(key)
			_ = registers.writeRegisters([]registerChange{{key: key, stored: stored, next: register{Promised: stored.Promised + 1, Value: value}}}, pending.Done)
		})
		if index%burstSize == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}
