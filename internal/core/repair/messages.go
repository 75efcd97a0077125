package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxBatchEntries keeps a report or an audit below 40 KB, even with the longest stream names.
	maxBatchEntries = 128
	// callTimeout covers transferPollInterval and a round trip on a busy node.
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
}

func (r *streamReport) merge(other streamReport) {
	r.From, r.NeedsQuorum = min(r.From, other.From), r.NeedsQuorum || other.NeedsQuorum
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

// auditReply has one state for each copy of the request.
type auditReply struct {
	States []copyState `cbor:"1,keyasint"`
}

// transferRequest asks a node to complete and verify its copy of a segment, or to upload that copy.
// A repeated request joins the transfer in progress.
type transferRequest struct {
	Stream string `cbor:"1,keyasint"`
	// Segment is a chosen version. Only the next one may list the receiver because of the reply.
	Segment  record.Descriptor `cbor:"2,keyasint"`
	Priority int               `cbor:"3,keyasint,omitempty"`
	IsUpload bool              `cbor:"4,keyasint,omitempty"`
}

type transferStatus uint8

const (
	transferFailed transferStatus = iota
	transferPending
	transferVerified
)

type transferReply struct {
	Status transferStatus `cbor:"1,keyasint,omitempty"`
}

// obsoleteCopy is a hint that the receiver's copy can be deleted. The receiver finds its own evidence.
type obsoleteCopy struct {
	Key record.SegmentKey `cbor:"1,keyasint"`
}

// deletedStream is an obsoleteCopy for all of a stream, whose last segments may have had no register.
type deletedStream struct {
	Stream string `cbor:"1,keyasint"`
}

type backlogRequest struct{}

type backlogReply Backlog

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
