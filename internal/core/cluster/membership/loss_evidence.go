package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// ErrMissingEvidence is the cause of a refusal that a scan, an audit or a repair may end.
var ErrMissingEvidence = errors.New("may hold the only copy of acked data")

// checkOtherCopies requires evidence that everything on the declared nodes has a copy elsewhere (D1). Either a
// complete count has found those copies, or every node that could hold one reports an intact disk.
func (s *Service) checkOtherCopies(d *declaration, result *statusPoll) error {
	current := s.env.Topology.Map() // It has the declarations that the poll revealed.
	if d.acceptsDataLoss || len(d.eraseCheck.Reasons) == 0 && d.eraseCheckMap == current {
		return nil
	}
	nodesByReason, declaredSites := map[string][]topology.NodeID{}, listSites(current, d.Nodes)
	for _, node := range current.Nodes {
		reason := explainMissingEvidence(node, result.replies[node.ID])
		if reason != "" && !slices.Contains(declaredSites, node.Site) { // No two copies share a site.
			nodesByReason[reason] = append(nodesByReason[reason], node.ID)
		}
	}
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(nodesByReason)) {
		reasons = append(reasons, fmt.Sprintf("%v %s", nodesByReason[reason], reason))
	}
	if found := d.eraseCheck; found.LastCopyCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d segments have no complete copy on any other node; see stream %q", found.LastCopyCount, found.LastCopyStream))
	}
	if len(reasons) == 0 {
		return nil
	}
	return protocol.Errorf(protocol.CodeConflict, "%v %w: %s. Start %v if that is possible, and wait for repair; "+
		"to proceed without that evidence, set --accept-data-loss", d.Nodes, ErrMissingEvidence, strings.Join(reasons, "; "), d.Nodes)
}

// explainMissingEvidence returns "" if node has all that it acknowledged, or if other nodes have taken that over.
// Otherwise it returns a predicate for a list of nodes. reply is nil if node sent none.
func explainMissingEvidence(node topology.Node, reply *statusReply) string {
	switch {
	case node.IsUnrepaired():
		return "are lost, and their data is not repaired yet (wait until their declare-lost exits 0)"
	case node.State == topology.NodeLost, node.State == topology.NodeRemoved:
		return ""
	case reply == nil:
		return "did not report on their disks (start or reconnect them, or send the command to a node that reaches them)"
	case reply.Loss.DamagedStream != "":
		return fmt.Sprintf("have unreadable copies that are not repaired yet, as of stream %q", reply.Loss.DamagedStream)
	case reply.Loss.MayLackData:
		return "may have lost data that is not restored yet"
	case reply.Loss.IsUnconfirmed:
		return "may have lost data: they rebooted or are new, and no audit has confirmed their disks yet (the flag loses nothing unless those were erased or rolled back)"
	default:
		return ""
	}
}
