package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// storeWithoutReserve reports that registers wait whenever the disk is full.
type storeWithoutReserve struct{ env.ChunkStore }

func (s storeWithoutReserve) GetHealth() env.DiskHealth {
	health := s.ChunkStore.GetHealth()
	health.IsWaitingForSpace = health.Full
	return health
}

func TestReadinessCountsNoVoteOfADiskThatWaitsForSpace(t *testing.T) {
	servers := map[*world.Node]*Server{}
	cluster := world.New(world.Config{Seed: 1, Map: world.NewMap(5, 1, 2), OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, storeWithoutReserve{node.Chunks}, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
		servers[node] = &Server{Engine: started, Keyring: auth.NewKeyring(auth.GenerateKeys())}
	}})
	cluster.RunFor(10 * time.Second)
	for _, fullCount := range []int{2, 3, 0} {
		for index, node := range cluster.Nodes {
			node.Disk.IsFull = index < fullCount
		}
		cluster.RunFor(10 * time.Second)
		for _, server := range servers {
			err := server.findReadinessError()
			if fullCount < 3 {
				require.NoError(t, err)
			} else {
				require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
			}
		}
	}
}
