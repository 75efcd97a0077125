package ingest

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// chooseHome returns the ResumeState.Home of a session that arrives with hello.
func (s *Service) chooseHome(hello Hello) topology.NodeID {
	home := cmp.Or(hello.State.Home, hello.WatchedOwner)
	if s.peers.GetNode(home).Region == s.peers.GetNode(s.env.Self).Region {
		return ""
	}
	return home
}

// GetStream implements standby.Publisher.
func (o *Owner) GetStream() string { return o.hello.Stream }

// GetHome implements standby.Publisher.
func (o *Owner) GetHome() topology.NodeID { return o.hello.State.Home }

// GetBitrate implements standby.Publisher.
func (o *Owner) GetBitrate() int64 {
	if o.session == nil {
		return 0
	}
	return o.session.GetBitrate()
}

// GetProgress implements standby.Publisher.
func (o *Owner) GetProgress() (acked protocol.Offset, isWaiting bool) {
	return o.acked, o.takeover != nil || o.isProposing || o.writer != nil && o.getReceivedEnd() > o.acked
}
