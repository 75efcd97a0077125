package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

func (s *Service) SetOwnedStreams(streams []protocol.LiveStream) {
	s.dependencies.ListOwnedStreams = func() []protocol.LiveStream { return slices.Clone(streams) }
}

type unreachablePeers struct{ Peers }

func (unreachablePeers) GetStatus(topology.NodeID) peers.Status { return peers.Status{} }

func (s *Service) MarkPeersUnreachable() {
	s.dependencies.Peers = unreachablePeers{s.dependencies.Peers}
}
