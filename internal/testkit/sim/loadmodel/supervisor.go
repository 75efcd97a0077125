package loadmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/handoff"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// dialStagger, plus a round trip, passes before a client dials the next address.
const dialStagger = 100 * time.Millisecond

// supervisor carries out the actions of a handoff.Detector. In its frames, a node's URL is the node's ID.
type supervisor struct {
	detector   *handoff.Detector
	receivedAt time.Duration
	timer      env.Timer
	standby    *socket
	// watch belongs to the node of standby.
	watch *standby.Watch
	// dials are the sockets of the current round, and dialed is the first that opened.
	dials  []*socket
	dialed *socket
}

func (p *Publisher) startSupervision(current *session) {
	p.stopSupervision()
	now := p.cluster.Now()
	p.session, p.detector, p.receivedAt = current, handoff.NewDetector(now, 2*current.latency), now
	p.applyDecisions()
}

func (p *Publisher) stopSupervision() {
	if p.session != nil {
		p.session.close()
		p.timer.Stop()
	}
	p.standby.close()
	p.stopDialing()
	p.session, p.standby = nil, nil
}

func (p *Publisher) stopDialing() {
	for _, pending := range p.dials {
		pending.close()
	}
	p.dials, p.dialed = nil, nil
}

// handleConnectionLoss dials the other regions first after no_quorum, as package client does.
func (p *Publisher) handleConnectionLoss(code protocol.Code) {
	if p.detector.IsStandbyReady() {
		p.moveToStandby()
		return
	}
	lost := p.session.node
	p.stopSupervision()
	nodes := p.listNearestNodes(lost)
	if index := slices.IndexFunc(nodes, func(node *world.Node) bool { return node.Region != lost.Region }); index > 0 && code == protocol.CodeNoQuorum {
		nodes = slices.Concat(nodes[index:], nodes[:index])
	}
	p.dialInTurn(nodes, p.startDialedSession)
}

func (p *Publisher) moveToStandby() {
	opened, watch := p.standby, p.watch
	p.standby = nil
	opened.sendUp(0, watch.Close)
	p.startSession(opened, p.session.node.ID)
}

func (p *Publisher) startDialedSession() {
	opened := p.dialed
	p.dials = slices.DeleteFunc(p.dials, func(s *socket) bool { return s == opened })
	p.startSession(opened, "")
}

func (p *Publisher) dialNode(node *world.Node) {
	p.dialInTurn([]*world.Node{node}, p.startDialedSession)
}

func (p *Publisher) dialNearestNodes(excluded *world.Node, onDialed func()) {
	p.dialInTurn(p.listNearestNodes(excluded), onDialed)
}

// listNearestNodes returns one random node of each site, nearest first.
func (p *Publisher) listNearestNodes(excluded *world.Node) (nodes []*world.Node) {
	for _, index := range p.cluster.Random.Perm(len(p.cluster.Nodes)) {
		node := p.cluster.Nodes[index]
		if node != excluded && !slices.ContainsFunc(nodes, func(other *world.Node) bool { return other.Site == node.Site }) {
			nodes = append(nodes, node)
		}
	}
	slices.SortStableFunc(nodes, func(a, b *world.Node) int {
		return cmp.Compare(p.cluster.getLatency(p.Home, a), p.cluster.getLatency(p.Home, b))
	})
	return nodes
}

func (p *Publisher) dialInTurn(nodes []*world.Node, onDialed func()) {
	pending := p.cluster.dial(p.Home, nodes[0], func(opened *socket) {
		if p.dialed == nil {
			p.dialed = opened
			onDialed()
		}
	})
	p.dials = append(p.dials, pending)
	p.cluster.AfterFunc(dialStagger+2*pending.latency, func() {
		switch {
		case pending.isClosed || pending.isOpen || p.dialed != nil:
		case len(nodes) > 1:
			p.dialInTurn(nodes[1:], onDialed)
		case p.session == nil && !nodes[0].IsRunning():
			p.dialNearestNodes(nil, onDialed)
		}
	})
}

func (p *Publisher) handleAdvice(advice standby.Advice) {
	p.detector.HandleAdvice(protocol.Advice{Standby: string(advice.Standby), IsStalled: advice.IsStalled, IsSparse: advice.IsSparse})
	if advice.Standby != "" && (p.standby == nil || p.standby.node.ID != advice.Standby) {
		p.openStandby(advice.Standby)
	}
	switch {
	case advice.MoveTo == advice.Standby && p.detector.IsStandbyReady():
		p.moveToStandby()
		return
	case advice.MoveTo != "" && len(p.dials) == 0:
		p.dialNode(p.cluster.GetNode(advice.MoveTo))
	}
	p.applyDecisions()
}

func (p *Publisher) openStandby(node topology.NodeID) {
	p.standby.close()
	p.detector.HandleStandbyLoss()
	p.standby = p.cluster.dial(p.Home, p.cluster.GetNode(node), func(*socket) { p.sendWatch() })
}

func (p *Publisher) sendWatch() {
	link, owner, sequence := p.standby, p.session.node.ID, p.detector.GetSequence()
	if link == nil || !link.isOpen {
		return
	}
	link.sendUp(frameBytes, func() {
		var watch *standby.Watch
		sendNotice := func(state protocol.OwnerState) {
			link.sendDown(func() {
				if p.standby == link {
					p.watch = watch
					p.detector.HandleNotice(p.cluster.Now(), protocol.Notice{Owner: state, Sequence: sequence})
					p.applyDecisions()
				}
			})
		}
		link.onClose()
		watch, err := link.engine.Standby.WatchOwner(owner, sendNotice)
		if err != nil {
			panic(err)
		}
		link.onClose = watch.Close
		sendNotice(watch.GetState())
	})
}

func (p *Publisher) applyDecisions() {
	if p.timer != nil {
		p.timer.Stop()
	}
	for c := p.cluster; ; {
		switch p.detector.Decide(c.Now(), p.receivedAt) {
		case handoff.Wait:
			p.timer = c.AfterFunc(p.detector.GetDeadline()-c.Now(), p.applyDecisions)
			return
		case handoff.Probe:
			p.sendWatch()
		case handoff.ReconnectStandby:
			p.openStandby(p.standby.node.ID)
		case handoff.StartDialing:
			p.stopDialing()
			p.dialNearestNodes(p.session.node, func() {
				p.detector.HandleDialed(c.Now(), c.Now())
				p.applyDecisions()
			})
		case handoff.StopDialing:
			p.stopDialing()
		case handoff.MoveToStandby:
			p.moveToStandby()
			return
		case handoff.MoveToDialed:
			p.startDialedSession()
			return
		}
	}
}
