package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// routePush sends message through a gateway of the receiver's region, to which this node's read lane is open.
func (s *Service) routePush(receiver *subscriber, message *push) {
	destination := receiver.sender.Node
	s.updateGateway(receiver)
	if receiver.gateway == destination {
		s.env.Router.Send(destination, message)
	} else {
		s.env.Router.Send(receiver.gateway, &forwardedPush{s.env.Self, destination, *message})
	}
}

// updateGateway keeps a gateway while it works, since a change reorders pushes. If none works, the receiver is its own.
func (s *Service) updateGateway(receiver *subscriber) {
	monitor, destination := s.dependencies.Peers, receiver.sender.Node
	isUsable := func(node topology.NodeID) bool {
		return node == destination || monitor.GetStatus(node).IsReachable && !s.isOutlier(node) && !s.isPongOverdue(node)
	}
	if receiver.gateway == "" || !isUsable(receiver.gateway) {
		gateways := append(monitor.ListGateways(destination), destination)
		receiver.gateway = gateways[slices.IndexFunc(gateways, isUsable)]
	}
	if receiver.gateway != destination {
		monitor.ProbeNode(receiver.gateway)
	}
}

func (s *Service) handleForwardedPush(_ env.Sender, message *forwardedPush) {
	if message.destination == s.env.Self {
		s.handlePush(env.Sender{Node: message.origin}, &message.push)
	} else {
		s.env.Router.Send(message.destination, message)
	}
}
