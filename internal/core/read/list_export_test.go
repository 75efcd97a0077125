package read

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

func (s *Service) SetOwnedStreams(streams []protocol.LiveStream) {
	s.dependencies.ListOwnedStreams = func() []protocol.LiveStream { return slices.Clone(streams) }
}
