package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const (
	// MembershipPath returns a membership.Progress. Changes are posted to MembershipPath/ACTION.
	MembershipPath = "/v1/cluster/membership"
	// EraseCheckPath returns an EraseCheck for the comma-separated nodes or sites in the parameter "targets".
	EraseCheckPath = "/v1/cluster/can-erase"
	// maxMembershipBodyBytes holds 1,000 nodes at 250 bytes each.
	maxMembershipBodyBytes = 256 << 10
	// membershipTimeout leaves time for the error reply within replyTimeout.
	membershipTimeout = 20 * time.Second
	// evidenceTimeout is how long "declare-lost" awaits missing evidence. It covers the scans that follow the change
	// of coordinators 5 s after a node stops, and leaves time for one more attempt within membershipTimeout.
	evidenceTimeout, evidenceRetryDelay = 14 * time.Second, time.Second
)

// MembershipChange is the body of a change of membership.
type MembershipChange struct {
	// Nodes is for the action "add".
	Nodes []NewNode `json:"nodes,omitempty"`
	// Targets names the nodes or sites of every other action.
	Targets []string `json:"targets,omitempty"`
	// AcceptDataLoss names the obstacles despite which "declare-lost" proceeds.
	AcceptDataLoss ObstacleNames `json:"accept_data_loss,omitempty"`
}

// ObstacleNames has the text forms of membership.Obstacle values.
type ObstacleNames []string

// UnmarshalJSON takes false for an empty list.
func (n *ObstacleNames) UnmarshalJSON(data []byte) error {
	if string(data) != "false" && json.Unmarshal(data, (*[]string)(n)) != nil {
		return errors.New(`accept_data_loss must list the obstacles that a refusal names, such as ["unconfirmed:ams/1"]`)
	}
	return nil
}

// namesNode reports whether Targets has id itself, and not only its site.
func (c MembershipChange) namesNode(id topology.NodeID) bool {
	return slices.Contains(c.Targets, string(id))
}

// EraseCheck says whether the disks of some nodes may be erased now.
type EraseCheck struct {
	CanErase bool `json:"can_erase"`
	// Reasons is empty if and only if CanErase is set.
	Reasons []string `json:"reasons,omitempty"`
}

// NewNode describes a node to add.
type NewNode struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	PeerAddress string `json:"peer_address"`
	ClientURL   string `json:"client_url"`
}

func (s *Server) handleMembershipProgress(w http.ResponseWriter, r *http.Request) {
	err := s.authorizeCluster(r, auth.ActionAdmin)
	if err != nil {
		writeError(w, err)
		return
	}
	progress, err := host.Await(r.Context(), s.Loop, s.Engine.Membership.GetProgress)
	writeResult(w, progress, err)
}

func (s *Server) handleMembershipChange(w http.ResponseWriter, r *http.Request) {
	err := s.authorizeMembershipChange(r)
	if err != nil {
		writeError(w, err)
		return
	}
	var change MembershipChange
	err = decodeBody(w, r, maxMembershipBodyBytes, &change)
	if err != nil {
		writeError(w, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), membershipTimeout)
	defer cancel()
	action := r.PathValue("action")
	status, err := host.Await(ctx, s.Loop, func(done func(protocol.ClusterStatus, error)) {
		s.startChange(action, change, func(err error) { done(s.describeCluster(), err) })
	})
	if err != nil {
		writeError(w, explainChangeError(err))
		return
	}
	s.Logger.Info("membership change recorded", "action", action, "targets", change.Targets, "nodes", change.Nodes, "accept_data_loss", change.AcceptDataLoss, "client_address", r.RemoteAddr)
	writeJSON(w, status)
}

// startChange runs in an event.
func (s *Server) startChange(action string, change MembershipChange, done func(error)) {
	service := s.Engine.Membership
	var start func([]topology.NodeID, func(error))
	switch action {
	case "add":
		s.startAddition(change.Nodes, done)
		return
	case "drain":
		start = service.DrainNodes
	case "undrain":
		start = func(nodes []topology.NodeID, done func(error)) {
			isSkipped := func(id topology.NodeID) bool { return !change.namesNode(id) && s.Engine.Env.Topology.Map().IsLost(id) }
			if members := slices.DeleteFunc(slices.Clone(nodes), isSkipped); len(members) > 0 {
				nodes = members
			}
			service.UndrainNodes(nodes, done)
		}
	case "remove":
		start = service.RemoveNodes
	case "salvage":
		start = s.Engine.Repair.RequestSalvage
	case "declare-lost":
		waivers, err := membership.ParseWaivers(change.AcceptDataLoss, s.Engine.Env.Topology.Map())
		if err != nil {
			done(protocol.Errorf(protocol.CodeBadRequest, "accept_data_loss: %v", err))
			return
		}
		start = func(nodes []topology.NodeID, done func(error)) {
			service.ListReplacements(slices.DeleteFunc(slices.Clone(nodes), change.namesNode), func(replacements []topology.NodeID) {
				isReplacement := func(id topology.NodeID) bool { return slices.Contains(replacements, id) }
				s.declareLost(slices.DeleteFunc(nodes, isReplacement), waivers, s.Engine.Env.Now()+evidenceTimeout, done)
			})
		}
	default:
		done(protocol.Errorf(protocol.CodeNotFound, "action %.40q is not add, drain, undrain, remove, declare-lost or salvage", action))
		return
	}
	nodes, err := s.resolveTargets(change.Targets)
	if err != nil {
		done(err)
		return
	}
	start(nodes, done)
}

// declareLost repeats a declaration that lacks evidence until deadline. It runs in an event.
func (s *Server) declareLost(nodes []topology.NodeID, waivers membership.Waivers, deadline time.Duration, done func(error)) {
	s.Engine.Membership.DeclareLost(nodes, waivers, func(err error) {
		if _, hasObstacles := errors.AsType[*membership.ObstacleError](err); !hasObstacles || s.Engine.Env.Now() >= deadline {
			done(err)
			return
		}
		s.Engine.Env.AfterFunc(evidenceRetryDelay, func() { s.declareLost(nodes, waivers, deadline, done) })
	})
}

// resolveTargets returns the nodes that targets name, directly or by site. It runs in an event.
func (s *Server) resolveTargets(targets []string) (ids []topology.NodeID, err error) {
	nodes, err := topology.SelectNodes(s.Engine.Env.Topology.Map().Nodes, targets)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "%v", err)
	}
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids, nil
}

func (s *Server) handleEraseCheck(w http.ResponseWriter, r *http.Request) {
	err := s.authorizeCluster(r, auth.ActionAdmin)
	if err != nil {
		writeError(w, err)
		return
	}
	result, err := host.Await(r.Context(), s.Loop, func(done func(EraseCheck, error)) {
		nodes, err := s.resolveTargets(strings.FieldsFunc(r.URL.Query().Get("targets"), func(character rune) bool { return character == ',' }))
		if err != nil {
			done(EraseCheck{}, err)
			return
		}
		s.Engine.Repair.CheckErase(nodes, func(found repair.EraseCheck) {
			done(EraseCheck{CanErase: len(found.Reasons) == 0, Reasons: found.Reasons}, nil)
		})
	})
	writeResult(w, result, err)
}

func (s *Server) startAddition(entries []NewNode, done func(error)) {
	if len(entries) == 0 {
		done(protocol.Errorf(protocol.CodeBadRequest, "nodes is empty, expected the nodes to add"))
		return
	}
	var layout config.Topology
	for _, entry := range entries {
		layout.Nodes = append(layout.Nodes, config.TopologyNode{Name: entry.Name, Region: entry.Region, PeerAddress: entry.PeerAddress, ClientURL: entry.ClientURL})
	}
	nodes := layout.ListNodes()
	for index, node := range nodes {
		err := config.ValidateNode(node)
		if err != nil {
			done(protocol.Errorf(protocol.CodeBadRequest, "nodes[%d]: %v", index, err))
			return
		}
	}
	s.Engine.Membership.AddNodes(nodes, done)
}
