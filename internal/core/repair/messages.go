package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxBatchEntries keeps a report or an audit below 40 KB, even with the longest stream names.
	maxBatchEntries = 128
	// callTimeout covers pollInterval and a round trip on a busy node.
	callTimeout = 4 * time.Second
)

// reportRequest makes the receiver the coordinator of one inspection of each stream.
type reportRequest struct {
	Streams []streamReport `cbor:"1,keyasint"`
}

// streamReport says that a stream's record, or its segments that end above From, may need work.
type streamReport struct {
	Stream string          `cbor:"1,keyasint"`
	From   protocol.Offset `cbor:"2,keyasint,omitempty"`
	// Revision is the reporter's. A coordinator with a lower one cannot use its own registers.
	Revision record.Revision `cbor:"3,keyasint"`
	// NeedsQuorum reports evidence of work that the coordinator's own registers may lack.
	NeedsQuorum bool `cbor:"4,keyasint,omitempty"`
	// IsDegraded reports a segment that was sealed with too few replicas, or with a faulty one. The
	// backlog is incomplete until its inspection.
	IsDegraded bool `cbor:"5,keyasint,omitempty"`
	// IsUrgent reports a segment that has one copy, or all its copies in one region.
	IsUrgent bool `cbor:"6,keyasint,omitempty"`

	// isBackground is set if only scans asked for the inspection.
	isBackground bool
	// isInScanResult is set if the backlog of the shard's last scan includes the stream.
	isInScanResult bool
	// isDeletion is set if this node has accepted the deletion of the stream.
	isDeletion bool
}

func (r *streamReport) merge(other streamReport) {
	r.IsDegraded, r.IsUrgent = r.IsDegraded || other.IsDegraded, r.IsUrgent || other.IsUrgent
	r.isBackground, r.isInScanResult = r.isBackground && other.isBackground, r.isInScanResult || other.isInScanResult
	r.From, r.NeedsQuorum, r.isDeletion = min(r.From, other.From), r.NeedsQuorum || other.NeedsQuorum, r.isDeletion || other.isDeletion
	if other.Revision.IsAfter(r.Revision) {
		r.Revision = other.Revision
	}
}

type reportReply struct{}

// auditRequest asks which copies are complete according to the index. It reads no payload.
type auditRequest struct {
	Copies []auditedCopy `cbor:"1,keyasint"`
}

type auditedCopy struct {
	Key   record.SegmentKey `cbor:"1,keyasint"`
	Start protocol.Offset   `cbor:"2,keyasint,omitempty"`
	End   protocol.Offset   `cbor:"3,keyasint"`
}

// auditReply has one state for each copy of the request, or none if the request was dropped.
type auditReply struct {
	States []copyState `cbor:"1,keyasint"`
	// Storage has a version that includes the complete copies.
	Storage peers.StorageState `cbor:"2,keyasint,omitzero"`
}

// transferRequest asks a node to complete and verify its copy of a segment, or to upload that copy.
// A repeated request joins the transfer in progress.
type transferRequest struct {
	Stream string `cbor:"1,keyasint"`
	// Segment is a chosen version. Only the next one may list the receiver because of the reply.
	Segment  record.Descriptor `cbor:"2,keyasint"`
	Priority int               `cbor:"3,keyasint,omitempty"`
	IsUpload bool              `cbor:"4,keyasint,omitempty"`
	// ArchiveID is the store that an upload must go to.
	ArchiveID uint64 `cbor:"5,keyasint,omitempty"`
	// SalvageSources are lost replicas of Segment, which the receiver reads after all other sources.
	SalvageSources []topology.NodeID `cbor:"10,keyasint,omitempty"`
	// IsCheck asks only for a read of the receiver's copy, of a segment that may be open. Release 4 also completes that copy.
	IsCheck bool `cbor:"30,keyasint,omitempty"`
}

type transferStatus uint8

const (
	transferFailed transferStatus = iota
	transferPending
	transferVerified
	// transferStalled is a transferFailed for lack of a source, which added no chunk.
	transferStalled
)

type transferReply struct {
	Status transferStatus `cbor:"1,keyasint,omitempty"`
}

// objectRequest asks whether the receiver's archive, which must be ArchiveID, has the object of a segment.
type objectRequest struct {
	Stream    string            `cbor:"1,keyasint"`
	Segment   record.Descriptor `cbor:"2,keyasint"`
	ArchiveID uint64            `cbor:"3,keyasint"`
}

type objectReply struct {
	IsFound bool `cbor:"1,keyasint,omitempty"`
}

// obsoleteCopy is a hint that the receiver's copy can be deleted. The receiver finds its own evidence.
type obsoleteCopy struct {
	Key record.SegmentKey `cbor:"1,keyasint"`
}

// deletedStream is an obsoleteCopy for all of a stream, whose last segments may have had no register.
type deletedStream struct {
	Stream string `cbor:"1,keyasint"`
}

// locateRequest asks which of at most maxBatchEntries segments list the sender, in the receiver's own registers.
type locateRequest struct {
	Keys []record.SegmentKey `cbor:"1,keyasint"`
}

type locateReply struct {
	Listed []auditedCopy `cbor:"1,keyasint,omitempty"`
}

type backlogRequest struct {
	// Faults has the nodes that may lack copies, as far as the sender knows.
	Faults map[topology.NodeID]nodeFault `cbor:"1,keyasint,omitempty"`
	// SelectedNodes are those among Faults that backlogReply.Selected covers.
	SelectedNodes []topology.NodeID `cbor:"2,keyasint,omitempty"`
	// FaultDigest, if not 0, is the sender's Service.faultDigest, and stands for the faults of all other nodes.
	FaultDigest uint64 `cbor:"3,keyasint,omitempty"`
	// ChecksLastCopies has the copies read that would become the last without SelectedNodes.
	ChecksLastCopies bool `cbor:"30,keyasint,omitempty"`
	// SalvagedNodes are the lost nodes from which an operator requests a salvage.
	SalvagedNodes []topology.NodeID `cbor:"31,keyasint,omitempty"`
}

type nodeFault struct {
	State         topology.NodeState `cbor:"1,keyasint,omitempty"`
	IsUnreachable bool               `cbor:"2,keyasint,omitempty"`
	Audit         auditID            `cbor:"3,keyasint,omitzero"`
}

type backlogReply struct {
	// Backlog sums Shards.
	Backlog
	// Shards has those that the sender coordinates or has work in.
	Shards   []shardBacklog `cbor:"4,keyasint,omitempty"`
	Selected nodeBacklog    `cbor:"5,keyasint,omitzero"`
	// IsExpected is false if the sender needs an audit that the request's Faults lacks.
	IsExpected         bool  `cbor:"6,keyasint,omitempty"`
	UninspectedStreams int   `cbor:"7,keyasint,omitempty"`
	DamagedCopies      int   `cbor:"8,keyasint,omitempty"`
	VotingShards       []int `cbor:"9,keyasint,omitempty"`
	// HasSameDigest confirms the request's FaultDigest. A reply without it may miss the faults that the request has omitted.
	HasSameDigest bool `cbor:"10,keyasint,omitempty"`
	// DirectInputNodes are the request's SelectedNodes whose last heartbeat had peers.Status.HasDirectInput.
	DirectInputNodes []topology.NodeID `cbor:"60,keyasint,omitempty"`
}

type shardBacklog struct {
	Backlog
	Index int `cbor:"4,keyasint,omitempty"`
	// IsComplete reports a scan that accounts for the request's Faults, and for all that the sender knows.
	IsComplete bool `cbor:"5,keyasint,omitempty"`
	// IsChecked reports that the reply's Selected.UnreadCopies covers the shard. Release 4 never sets it.
	IsChecked bool `cbor:"40,keyasint,omitempty"`
}

func newRoute(kind env.Kind) env.Route {
	return env.Route{Kind: kind, Lane: env.LaneControl}
}

func (*reportRequest) Route() env.Route   { return newRoute(120) }
func (*reportReply) Route() env.Route     { return newRoute(121) }
func (*auditRequest) Route() env.Route    { return newRoute(122) }
func (*auditReply) Route() env.Route      { return newRoute(123) }
func (*transferRequest) Route() env.Route { return newRoute(124) }
func (*transferReply) Route() env.Route   { return newRoute(125) }
func (*obsoleteCopy) Route() env.Route    { return newRoute(126) }
func (*backlogRequest) Route() env.Route  { return newRoute(127) }
func (*backlogReply) Route() env.Route    { return newRoute(128) }
func (*deletedStream) Route() env.Route   { return newRoute(129) }
func (*locateRequest) Route() env.Route   { return newRoute(130) }
func (*locateReply) Route() env.Route     { return newRoute(131) }
func (*objectRequest) Route() env.Route   { return newRoute(132) }
func (*objectReply) Route() env.Route     { return newRoute(133) }
