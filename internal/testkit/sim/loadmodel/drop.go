package loadmodel

import (
	"slices"
	"time"
)

// DropLink silently discards the connections of a connected publisher, which dials the same node first after downtime.
// Its ack delays include downtime.
func (p *Publisher) DropLink(downtime time.Duration) {
	node := p.session.node
	p.session.isClosed = true // The owner sees no close.
	p.stopSupervision()
	p.cluster.AfterFunc(downtime, func() { p.dialInTurn(slices.Insert(p.listNearestNodes(node), 0, node), p.startDialedSession) })
}
