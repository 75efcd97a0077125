package api

import (
	"errors"
	"net/http"
	"slices"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

func (s *Server) handleClusterStatus(w http.ResponseWriter, r *http.Request) {
	err := s.authorizeCluster(r, auth.ActionRead)
	if err != nil {
		writeError(w, err)
		return
	}
	status, err := host.Await(r.Context(), s.Loop, func(done func(protocol.ClusterStatus, error)) {
		s.Engine.Repair.CountBacklog(func(backlog repair.Backlog, isComplete bool) {
			status := s.describeCluster()
			status.UnderReplicatedSegments, status.UnarchivedSegments, status.HasCompleteCounts = backlog.UnderReplicatedSegments, backlog.UnarchivedSegments, isComplete
			status.LaggingSegments = backlog.LaggingSegments
			s.Engine.Settings.ListGroups(func(groups []protocol.SettingsGroup) {
				status.Settings = groups
				done(status, nil)
			})
		})
	})
	writeResult(w, status, err)
}

// describeCluster runs in an event.
func (s *Server) describeCluster() protocol.ClusterStatus {
	clusterMap, readinessErr := s.Engine.Env.Topology.Map(), s.findReadinessError()
	status := protocol.ClusterStatus{Node: string(s.Engine.Env.Self), MapVersion: clusterMap.Version, MinRelease: int(clusterMap.GetMinRelease()), IsReady: readinessErr == nil}
	status.NotReadyReason, _ = errors.AsType[*protocol.Error](readinessErr)
	status.UnderReplicatedSegments, status.UnarchivedSegments, status.LaggingSegments = protocol.UnknownCount, protocol.UnknownCount, protocol.UnknownCount
	awaitedNodes := slices.Concat(s.Engine.Lease.GetStatus().AwaitedNodes, s.Engine.Ingest.ListAwaitedNodes())
	slices.Sort(awaitedNodes)
	for _, node := range slices.Compact(awaitedNodes) {
		status.AwaitedNodes = append(status.AwaitedNodes, string(node))
	}
	for _, node := range clusterMap.Nodes {
		peer := s.Engine.Peers.GetStatus(node.ID)
		if peer.IsReachable && peer.IsDraining {
			node.State = topology.NodeDraining
		}
		status.Nodes = append(status.Nodes, protocol.NodeStatus{
			Name:                  string(node.ID),
			Site:                  node.Site,
			Region:                node.Region,
			URL:                   node.ClientURL,
			State:                 node.State.String(),
			IsReachable:           peer.IsReachable,
			RoundTripMilliseconds: float64(peer.RoundTrip.Microseconds()) / 1000,
			AcceptsSegments:       peer.AcceptsSegments,
			OpenSegmentCount:      peer.OpenSegmentCount,
			Release:               int(peer.Release),
			IsRefused:             s.Engine.Peers.IsRefused(node.ID) && !clusterMap.IsLost(node.ID),
		})
	}
	return status
}
