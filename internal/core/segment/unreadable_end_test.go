package segment

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// unreadableStore has had read errors for longer than their timeout.
type unreadableStore struct{ env.ChunkStore }

func (s unreadableStore) FindEnd(key record.SegmentKey, start protocol.Offset, verify bool, done func(protocol.Offset, error)) {
	s.ChunkStore.FindEnd(key, start, verify, func(protocol.Offset, error) { done(start, errors.Join(env.ErrUnreadable, env.ErrPersistentReadError)) })
}

func (s unreadableStore) ReadHeaders(key record.SegmentKey, from, end protocol.Offset, maxCount int, done func([]protocol.ChunkHeader, error)) {
	s.ChunkStore.ReadHeaders(key, from, end, maxCount, func([]protocol.ChunkHeader, error) { done(nil, env.ErrCorrupt) })
}

// K1410
func TestUnreadableEndsNeverDecideARecovery(t *testing.T) {
	for _, release := range []topology.Release{topology.Release4, topology.Release5} {
		for unreadableCount := 1; unreadableCount <= 3; unreadableCount++ {
			s := openChosenSegment()
			s.writeKeyframe(100, "c/1")
			for index, node := range s.Nodes[:3] {
				s.descriptor.Replicas[index].Boot++ // No witness knows that boot, as after a reboot.
				node.Restart()
				node.Run(func() { node.Env.Topology.SetMap(node.InitialMap.WithMinRelease(release)) })
				if index < unreadableCount {
					s.replicas[node.ID].chunks = unreadableStore{node.Chunks}
				}
			}
			node := s.GetNode("d/1")
			var result *Recovered
			node.Run(func() {
				StartRecovery(node.Env, testStream, s.descriptor, FenceSender{}).Await(func(recovered Recovered, _ error) { result = &recovered })
			})
			hasResult := func() bool { return result != nil }
			require.Equal(t, unreadableCount == 1 && release == topology.Release5, s.RunUntil(10*time.Second, hasResult))
			for _, node := range s.Nodes[:3] {
				s.replicas[node.ID].chunks = node.Chunks
			}
			require.True(t, s.RunUntil(time.Second, hasResult))
			require.EqualValues(t, 100, result.End)
		}
	}
}
