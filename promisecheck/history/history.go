// Package history defines the record of a run: what clients sent and received, and the faults.
//
// Invariants:
//   - Every Time is on one monotonic clock, and 0 means that the event did not occur.
//   - A request's time is taken before it is sent, and a reply's after it is received.
package history

import (
	"sync"
	"time"
)

// Time is the duration since History.Origin.
type Time = time.Duration

// Interval includes both Start and End.
type Interval struct{ Start, End Time }

// Overlaps reports whether the intervals have a common time.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// History is the record of one run.
type History struct {
	Origin  time.Time
	Streams map[string]*Stream
	Faults  []Fault
	// Stalls are the intervals in which the recording process ran late.
	Stalls       []Interval
	EraseAnswers []EraseAnswer
	// NodeFailures describe nodes that exited by themselves or did not become ready.
	NodeFailures []string

	mutex sync.Mutex
}

// New returns an empty history whose clock starts now.
func New() *History { return &History{Origin: time.Now(), Streams: map[string]*Stream{}} }

// Now returns the current Time.
func (h *History) Now() Time { return time.Since(h.Origin) }

// Update calls change under the history's mutex.
func (h *History) Update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

// Append adds record to a list of h, and is safe for concurrent use.
func Append[T any](h *History, list *[]T, record T) {
	h.Update(func() { *list = append(*list, record) })
}

// Stream holds the records of one stream name, of which only Deliveries are ordered by time.
type Stream struct {
	Name     string
	Sessions []*Session
	Reads    []*Read
	// LiveReads use live logs, each over any number of nodes. Remainders are the reads of live logs after the audits.
	LiveReads, Remainders []*Read
	Requests              []*Request
	Audits                []Audit
	Deliveries            []Delivery
	// ListedBroadcasts is the stream's part of the list of all broadcasts, after the audits.
	ListedBroadcasts []Broadcast
	// Agent is set if `baton publish` was the only publisher.
	Agent *AgentRun
	// Video is set for a stream of real media formats, which has no Sessions or Agent.
	Video *Video
}

// Audit is the result of reading everything retained, after all publishers have stopped. Its
// requests are among the stream's Reads and Requests.
type Audit struct {
	EndOffset             int64
	IsComplete, IsDeleted bool
	Failure
}

// AgentRun is one session of `baton publish`, from offset 0.
type AgentRun struct {
	Interval
	ContentSeed   uint64
	InputBytes    int64
	InputClosedAt Time
	// WasKilled means that the process was killed and restarted on its spool, so input may be lost.
	WasKilled bool
	Error     string
}

// Session is one session of the checker's own client.
type Session struct {
	// ContentSeed identifies the session, and determines its bytes.
	ContentSeed uint64
	// KeyGeneration is 0 for a session with an access token.
	KeyGeneration int64
	// Chunks start at the offset of the first Resume. The last ones may never have been sent.
	Chunks   []SourceChunk
	Attempts []*Attempt
}

// SourceChunk is a chunk that an encoder produced.
type SourceChunk struct {
	CreatedAt      Time
	Offset, Length int64
	IsKeyframe     bool
}

// Attempt is one Hello with a resume token, and all replies to it.
type Attempt struct {
	Number      uint32
	Node        string
	Subprotocol string
	UsedStandby bool
	UsedQUIC    bool
	JoinCount   int

	HelloAt, ResumedAt, EndSentAt, EndedAt, RefusedAt, ClosedAt Time
	Epoch, ResumeOffset, EndOffset                              int64
	// Acks include Resume and Ended.
	Acks []Ack
	// LiveRanges were reported as committed in the live log. CopyCount chunks were to be copied from there.
	LiveRanges []LiveRange
	CopyCount  int
	Failure
}

// LiveRange is an entry of a LiveStatus frame.
type LiveRange struct {
	StartOffset int64 `json:"start_offset"`
	EndOffset   int64 `json:"end_offset"`
}

// LiveLog is an entry of a stream's status.
type LiveLog struct {
	Epoch int64 `json:"epoch"`
}

// Ack is a committed offset that a client received.
type Ack struct {
	At     Time
	Offset int64
}

// Failure is the body of a Refuse frame or an HTTP error.
type Failure struct {
	Code      string `json:"code,omitempty"`
	Message   string `json:"message,omitempty"`
	Retryable bool   `json:"retryable,omitempty"`
}

// Read is one request for a stream's data.
type Read struct {
	Interval
	Node           string
	Offset         int64
	Follows, IsRaw bool
	// StartTime and EndTime are the parameters of a read by time, whose Offset is from the reply.
	StartTime, EndTime Time
	// Ranges are whole chunks, unless IsRaw.
	Ranges     []Range
	IsComplete bool
	// FormatError describes a reply that the protocol does not allow.
	FormatError string
	Failure
}

// GetEndOffset returns the offset after the last byte received.
func (r *Read) GetEndOffset() int64 {
	if len(r.Ranges) == 0 {
		return r.Offset
	}
	last := r.Ranges[len(r.Ranges)-1]
	return last.Offset + last.Length
}

// Range is a part of a read's reply.
type Range struct {
	At                       Time
	Offset, Length, Epoch    int64
	Checksum, Attempt, Flags uint32
}

// RequestKind names a route.
type RequestKind string

// The routes whose replies are checked.
const (
	GetStatus      RequestKind = "status"
	End            RequestKind = "end"
	Delete         RequestKind = "delete"
	GetKey         RequestKind = "key"
	ResetKey       RequestKind = "key_reset"
	ListBroadcasts RequestKind = "broadcasts"
)

// Request is one HTTP request about a stream.
type Request struct {
	Interval
	Kind RequestKind
	Node string
	// Precondition is the parameter epoch or generation, and PreconditionRead is when it was requested.
	Precondition     int64
	PreconditionRead Interval
	// StatusCode is 0 without a complete reply.
	StatusCode int
	Reply      Reply
}

// Reply has the fields of the JSON replies of every RequestKind.
type Reply struct {
	Failure
	State           string      `json:"state,omitempty"`
	Epoch           int64       `json:"epoch,omitempty"`
	StartOffset     int64       `json:"start_offset,omitempty"`
	CommittedOffset int64       `json:"committed_offset,omitempty"`
	Segments        []Segment   `json:"segments,omitempty"`
	LiveLogs        []LiveLog   `json:"live_logs,omitempty"`
	Key             string      `json:"key,omitempty"`
	Generation      int64       `json:"generation,omitempty"`
	Broadcasts      []Broadcast `json:"broadcasts,omitempty"`
	NextAfter       string      `json:"next_after,omitempty"`
}

// Broadcast is an entry of a list of broadcasts.
type Broadcast struct {
	ID          string `json:"id"`
	Stream      string `json:"stream"`
	StartOffset int64  `json:"start_offset"`
	// EndOffset is 0 until it has ended.
	EndOffset int64 `json:"end_offset"`
}

// Delivery is one request to the webhook.
type Delivery struct {
	At                             Time
	Node, WebhookID                string
	HasValidSignature, WasAccepted bool
	Event
}

// Event is the body of a Delivery.
type Event struct {
	ID        string    `json:"id"`
	Type      string    `json:"type"`
	Timestamp string    `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData locates an Event.
type EventData struct {
	Stream    string `json:"stream"`
	Broadcast string `json:"broadcast"`
	Epoch     int64  `json:"epoch"`
	Offset    int64  `json:"offset"`
}

// Segment is an entry of a stream's status.
type Segment struct {
	Epoch       int64    `json:"epoch"`
	StartOffset int64    `json:"start_offset"`
	EndOffset   int64    `json:"end_offset"`
	Replicas    []string `json:"replicas"`
}

// Fault lasts from before its injection until its nodes are ready again.
type Fault struct {
	Interval
	Kind  string
	Nodes []string
	// IsSiteOutage means that nodes of one site are down, under which the time limits still apply.
	IsSiteOutage bool
	// Isolation is when no packet passed between Nodes, which are in one site, and other nodes.
	Isolation Interval
}

// EraseAnswer is one reply of can-erase.
type EraseAnswer struct {
	At                   Time
	Node                 string
	WasRunning, CanErase bool
}
