package loadmodel

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/protocol"
)

// secondStandbyDelay lets the first standby's notice win unless it is late.
const secondStandbyDelay = 60 * time.Millisecond

// openSecondStandby makes node the standby if it reports the owner's silence while the client still waits for the first.
func (p *Publisher) openSecondStandby(node topology.NodeID) {
	if node == "" || p.secondStandby != nil && p.secondStandby.node.ID == node {
		return
	}
	c, owner := p.cluster, p.session.node.ID
	p.secondStandby.close()
	p.secondStandby = c.dial(p.Home, c.GetNode(node), func(link *socket) {
		link.sendUp(frameBytes, func() {
			var watch *standby.Watch
			watch, _ = link.engine.Standby.WatchOwner(owner, func(state protocol.OwnerState) {
				link.sendDown(func() {
					c.AfterFunc(secondStandbyDelay, func() {
						if p.secondStandby != link || state != protocol.OwnerSilent || c.Now()-p.receivedAt < 2*secondStandbyDelay {
							return
						}
						p.standby.close()
						p.standby, p.secondStandby, p.watch = link, nil, watch
						p.detector.HandleNotice(c.Now(), protocol.Notice{Owner: state, Sequence: p.detector.GetSequence()})
						p.applyDecisions()
					})
				})
			})
			link.onClose = watch.Close
		})
	})
}
