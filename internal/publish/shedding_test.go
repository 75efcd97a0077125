package publish

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestOverloadShedsOnlyRecentSessions(t *testing.T) {
	runWithService(t, 0, func(t *testing.T, service *Service) {
		established, recent := resumingHello, resumingHello
		established.State.CreatedAt = time.Now().Add(-probationPeriod).UnixMilli()
		recent.State.CreatedAt = time.Now().UnixMilli()
		shed := startStream(t, service, recent, func(Status) {})
		var kept []*fakeOwner
		for range minShedBytes / maxWindowBytes {
			kept = append(kept, startStream(t, service, established, func(Status) {}))
			kept[len(kept)-1].writeUntilBlocked(1 << 20)
		}
		time.Sleep(3 * time.Second)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(shed.connection.Wait()))
		requireRefusal(t, service, recent, protocol.CodeOverloaded)
		startStream(t, service, established, nil)
		for _, owner := range kept {
			require.False(t, owner.isDisconnected)
			owner.connection.Close(nil)
		}

		time.Sleep(2 * quietPeriod)
		startStream(t, service, recent, nil)
		requireRefusal(t, service, recent, protocol.CodeOverloaded)
		time.Sleep(2 * recoveryPeriod)
		startStream(t, service, recent, nil)
		startStream(t, service, recent, nil)
	})
}
