package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// laneDialDelay avoids connections to nodes that are partners only while others still start.
const laneDialDelay = 500 * time.Millisecond

func (m *Monitor) openPartnerLanes() {
	for _, partner := range m.partners {
		if partner.openLanesAt != 0 && m.env.Now() >= partner.openLanesAt {
			partner.openLanesAt = 0
			m.env.Router.Send(partner.ID, &openMediaLane{})
			m.env.Router.Send(partner.ID, &openReadLane{})
		}
	}
}

// ConnectReplicas asks this node's replicas to open the lane on which they would send recovered tails
// to standby. It asks once for each pair of boots.
func (m *Monitor) ConnectReplicas(standby topology.NodeID) {
	for _, partner := range m.partners {
		boots := [2]topology.BootID{partner.status.Boot, m.GetStatus(standby).Boot}
		if partner.standbyLanes != nil && partner.ID != standby && partner.standbyLanes[standby] != boots {
			partner.standbyLanes[standby] = boots
			m.env.Router.Send(partner.ID, &openReadLane{ForwardTo: standby})
		}
	}
}

func (m *Monitor) handleOpenReadLane(_ env.Sender, message *openReadLane) {
	if _, found := m.byID[message.ForwardTo]; found {
		m.env.Router.Send(message.ForwardTo, &openReadLane{})
	}
}
