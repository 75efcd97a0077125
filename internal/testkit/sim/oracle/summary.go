package oracle

import (
	"fmt"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// These types defer formatting until a trace or a violation needs it.
type (
	mapSummary     struct{ *topology.Map }
	recordSummary  struct{ *record.Record }
	segmentSummary struct{ *record.Descriptor }
)

func (r recordSummary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v{owner=%s session=%04x attempt=%d ended=%t start=%d sealed_end=%d",
		r.Revision, r.Owner, uint16(r.Session), r.Attempt, r.Ended, r.StartOffset, r.SealedEnd)
	for _, sealed := range r.Sealed {
		fmt.Fprintf(&text, " sealed=%v", segmentSummary{&sealed})
	}
	if r.Open != nil {
		fmt.Fprintf(&text, " open=%v", segmentSummary{r.Open})
	}
	return text.String() + "}"
}

func (s segmentSummary) String() string {
	var nodes []topology.NodeID
	for _, replica := range s.Replicas {
		nodes = append(nodes, replica.Node)
	}
	return fmt.Sprintf("%v[%d,%d)v%d%v", s.ID, s.Start, s.End, s.Version, nodes)
}

func (m mapSummary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "version=%d", m.Version)
	for _, node := range m.Nodes {
		fmt.Fprintf(&text, " %s=%v", node.ID, node.State)
	}
	for _, shard := range m.Shards {
		fmt.Fprintf(&text, " groups=%v", shard.ListGroups())
	}
	return text.String()
}
