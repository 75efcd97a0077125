// Package settings compares the settings that must be the same on all nodes, and finds the deletion
// policy on which they agree. It does no I/O.
//
// Invariants:
//   - A node's settings do not change within a boot, so one reply per boot suffices.
//   - The agreed policy deletes nothing that a node would keep, as far as this boot has heard from it.
package settings

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const requestTimeout = time.Second

type settingsRequest struct{}

type settingsReply struct {
	Values map[string]string `cbor:"1,keyasint"`
	Policy *DeletionPolicy   `cbor:"2,keyasint,omitempty"`
}

func (*settingsRequest) Route() env.Route { return env.Route{Kind: 164} }
func (*settingsReply) Route() env.Route   { return env.Route{Kind: 165} }

// Peers is the part of peers.Monitor that this package uses.
type Peers interface {
	GetStatus(topology.NodeID) peers.Status
	OnChange(func(topology.NodeID, peers.Status))
}

// result is what this node knows of the settings of another.
type result struct {
	// reply is the latest one, which replyBoot sent. It may be nil.
	reply     *settingsReply
	replyBoot topology.BootID
	// silentBoot is the latest boot for which a request timed out.
	silentBoot topology.BootID
	isPending  bool
}

// Service reports this node's settings, and collects those of the others.
type Service struct {
	env     *env.Env
	peers   Peers
	own     *settingsReply
	results map[topology.NodeID]result
	// listings wait for the pending requests.
	listings  []func([]protocol.SettingsGroup)
	agreed    DeletionPolicy
	observers []func()
}

// NewService registers the handler that reports values and policy.
func NewService(environment *env.Env, monitor Peers, values map[string]string, policy DeletionPolicy) *Service {
	s := &Service{env: environment, peers: monitor, own: &settingsReply{values, &policy}}
	s.results = map[topology.NodeID]result{environment.Self: {reply: s.own, replyBoot: environment.Boot}}
	env.Serve(environment.Router, func(_ env.Sender, _ *settingsRequest, respond func(*settingsReply)) { respond(s.own) })
	s.startAgreement()
	return s
}

// ListGroups groups the reachable nodes by their settings, largest group first. It omits a node
// that does not answer, and waits for that node only once per boot.
func (s *Service) ListGroups(done func([]protocol.SettingsGroup)) {
	s.listings = append(s.listings, done)
	s.requestMissingSettings()
	s.env.Post(s.completeListings)
}

// getCurrentReply returns nil unless node is reachable and its current boot has replied.
func (s *Service) getCurrentReply(node topology.NodeID) *settingsReply {
	if status, known := s.peers.GetStatus(node), s.results[node]; status.IsReachable && known.replyBoot == status.Boot {
		return known.reply
	}
	return nil
}

func (s *Service) requestMissingSettings() {
	for _, node := range s.env.Topology.Map().Nodes {
		if s.peers.GetStatus(node.ID).IsReachable && s.getCurrentReply(node.ID) == nil && !s.results[node.ID].isPending {
			s.requestSettings(node.ID)
		}
	}
}

func (s *Service) requestSettings(node topology.NodeID) {
	known, boot := s.results[node], s.peers.GetStatus(node).Boot
	known.isPending = true
	s.results[node] = known
	env.Call(s.env.Router, node, &settingsRequest{}, requestTimeout, func(from env.Sender, reply *settingsReply, err error) {
		known.isPending = false
		if err == nil {
			known.reply, known.replyBoot = reply, from.Boot
		} else {
			known.silentBoot = boot
		}
		s.results[node] = known
		s.updateAgreedPolicy()
		s.completeListings()
	})
}

func (s *Service) completeListings() {
	isAwaited := func(node topology.Node) bool {
		known := s.results[node.ID]
		return known.isPending && known.silentBoot != s.peers.GetStatus(node.ID).Boot
	}
	if len(s.listings) == 0 || slices.ContainsFunc(s.env.Topology.Map().Nodes, isAwaited) {
		return
	}
	listings := s.listings
	s.listings = nil
	for _, done := range listings {
		done(s.groupNodes())
	}
}

func (s *Service) groupNodes() (groups []protocol.SettingsGroup) {
	for _, node := range s.env.Topology.Map().Nodes {
		reply := s.getCurrentReply(node.ID)
		if reply == nil || reply.Values == nil {
			continue
		}
		index := slices.IndexFunc(groups, func(group protocol.SettingsGroup) bool { return maps.Equal(group.Values, reply.Values) })
		if index < 0 {
			index, groups = len(groups), append(groups, protocol.SettingsGroup{Values: reply.Values})
		}
		groups[index].Nodes = append(groups[index].Nodes, string(node.ID))
	}
	slices.SortStableFunc(groups, func(a, b protocol.SettingsGroup) int { return cmp.Compare(len(b.Nodes), len(a.Nodes)) })
	return groups
}
