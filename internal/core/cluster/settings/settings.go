// Package settings compares the settings that must be the same on all nodes. It does no I/O.
//
// Invariant: a node's settings do not change within a boot, so one reply per boot suffices.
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
}

func (*settingsRequest) Route() env.Route { return env.Route{Kind: 164} }
func (*settingsReply) Route() env.Route   { return env.Route{Kind: 165} }

// Peers is the part of peers.Monitor that this package uses.
type Peers interface {
	GetStatus(topology.NodeID) peers.Status
}

// result is the outcome of asking one boot of a node. values is nil if it has not answered.
type result struct {
	boot   topology.BootID
	values map[string]string
}

// Service reports this node's settings, and collects those of the others.
type Service struct {
	env     *env.Env
	peers   Peers
	results map[topology.NodeID]result
}

// NewService registers the handler that reports values.
func NewService(environment *env.Env, monitor Peers, values map[string]string) *Service {
	env.Serve(environment.Router, func(_ env.Sender, _ *settingsRequest, respond func(*settingsReply)) { respond(&settingsReply{values}) })
	return &Service{environment, monitor, map[topology.NodeID]result{}}
}

// ListGroups groups the reachable nodes by their settings, largest group first. It omits a node
// that does not answer, and waits for that node only once per boot.
func (s *Service) ListGroups(done func([]protocol.SettingsGroup)) {
	pendingCount := 1
	finishRequest := func() {
		if pendingCount--; pendingCount == 0 {
			done(s.groupNodes())
		}
	}
	for _, node := range s.env.Topology.Map().Nodes {
		status, previous := s.peers.GetStatus(node.ID), s.results[node.ID]
		isAwaited := previous.boot != status.Boot
		if !status.IsReachable || (!isAwaited && previous.values != nil) {
			continue
		}
		if isAwaited {
			pendingCount++
		}
		env.Call(s.env.Router, node.ID, &settingsRequest{}, requestTimeout, func(from env.Sender, reply *settingsReply, err error) {
			if err == nil {
				s.results[node.ID] = result{from.Boot, reply.Values}
			} else if s.results[node.ID].boot != status.Boot {
				s.results[node.ID] = result{boot: status.Boot}
			}
			if isAwaited {
				finishRequest()
			}
		})
	}
	s.env.Post(finishRequest)
}

func (s *Service) groupNodes() (groups []protocol.SettingsGroup) {
	for _, node := range s.env.Topology.Map().Nodes {
		status, known := s.peers.GetStatus(node.ID), s.results[node.ID]
		if !status.IsReachable || known.boot != status.Boot || known.values == nil {
			continue
		}
		index := slices.IndexFunc(groups, func(group protocol.SettingsGroup) bool { return maps.Equal(group.Values, known.values) })
		if index < 0 {
			index, groups = len(groups), append(groups, protocol.SettingsGroup{Values: known.values})
		}
		groups[index].Nodes = append(groups[index].Nodes, string(node.ID))
	}
	slices.SortStableFunc(groups, func(a, b protocol.SettingsGroup) int { return cmp.Compare(len(b.Nodes), len(a.Nodes)) })
	return groups
}
