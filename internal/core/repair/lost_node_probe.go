package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// SalvageLifetime is how long an operator's request permits a salvage. The command repeats it.
const SalvageLifetime = 15 * time.Second

// lostNodeProbe is what a coordinator knows about a lost node whose data is not repaired.
type lostNodeProbe struct {
	isRunning bool
	// boot answered the latest probe, or is 0.
	boot topology.BootID
}

// lostNodeProber finds the lost nodes that can be the source of a salvage (D3).
type lostNodeProber struct {
	*nodeContext
	coordinator *coordinator

	lostNodeProbes map[topology.NodeID]lostNodeProbe
	// salvageDeadlines has the end of each permission. Only checksums protect a salvaged chunk, so a stolen node could forge it.
	salvageDeadlines map[topology.NodeID]time.Duration
}

func (p *lostNodeProber) isSalvagePermitted(node topology.NodeID) bool {
	return p.env.Now() < p.salvageDeadlines[node] // D3: only while an operator requests it.
}

// permitSalvage discards the scans that counted without a source that already answers.
func (p *lostNodeProber) permitSalvage(nodes []topology.NodeID) {
	for _, node := range nodes {
		if !p.getNode(node).IsUnrepaired() {
			continue
		}
		if !p.isSalvagePermitted(node) && p.lostNodeProbes[node].boot != 0 {
			p.coordinator.invalidateUnderReplicatedShards()
		}
		if p.salvageDeadlines == nil {
			p.salvageDeadlines = map[topology.NodeID]time.Duration{}
		}
		p.salvageDeadlines[node] = p.env.Now() + SalvageLifetime
	}
}

// probeLostNodes contacts no lost node until a scan finds an unrecoverable segment, or an operator requests a salvage.
func (p *lostNodeProber) probeLostNodes() {
	hasUnrecoverable := slices.ContainsFunc(p.coordinator.shards, shardState.hasUnrecoverableSegment)
	for _, node := range p.env.Topology.Map().Nodes {
		switch probe := p.lostNodeProbes[node.ID]; {
		case !node.IsUnrepaired():
			delete(p.lostNodeProbes, node.ID)
		case !probe.isRunning && (hasUnrecoverable || probe.boot != 0 || p.isSalvagePermitted(node.ID)):
			p.probeLostNode(node.ID, probe.boot)
		}
	}
}

func (p *lostNodeProber) probeLostNode(node topology.NodeID, previousBoot topology.BootID) {
	p.lostNodeProbes[node] = lostNodeProbe{isRunning: true, boot: previousBoot}
	timeout := queryTimeout
	if previousBoot != 0 { // The reply waits behind salvaged chunks.
		timeout = salvageTimeout
	}
	env.Call(p.env.Router, node, &salvageRequest{}, timeout, func(from env.Sender, _ *salvageReply, _ error) {
		p.lostNodeProbes[node] = lostNodeProbe{boot: from.Boot}
		if from.Boot == 0 || from.Boot == previousBoot {
			return
		}
		p.env.Logger.Warn("a node that was declared lost is running; 'baton cluster declare-lost --salvage' reads the segments without a complete copy from it", "lost_node", node)
		if p.isSalvagePermitted(node) {
			p.coordinator.invalidateUnderReplicatedShards()
		}
	})
}

// listSalvageSources returns the lost replicas that answer probes and are permitted, if the segment has no complete copy.
func (p *lostNodeProber) listSalvageSources(audited auditedSegment) (nodes []topology.NodeID) {
	for _, replica := range audited.Replicas {
		if audited.lacksCompleteCopy() && p.lostNodeProbes[replica.Node].boot != 0 && p.isSalvagePermitted(replica.Node) {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}
