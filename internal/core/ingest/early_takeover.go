package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

const (
	// earlyHelloLifetime is how long an early Hello shows that its encoder has lost the owner. A standby that has
	// lost the owner at the same moment notices that within this time.
	earlyHelloLifetime = 100 * time.Millisecond
	// attachTimeout is how long an early takeover waits for the next Hello. It allows for a retransmission on a slow link.
	attachTimeout = time.Second
)

// EarlyTakeover belongs to an encoder's connection to its standby. An encoder that has lost its owner sends an early Hello
// there, which starts an ordinary takeover once the standby has lost that owner too. The takeover thus overlaps the round
// trip in which the standby tells the encoder to move. The encoder's next Hello attaches to it.
// See journal/early-takeover.md.
type EarlyTakeover struct {
	service *Service
	// hello is the latest early Hello, which may start a takeover before expiresAt.
	hello     Hello
	expiresAt time.Duration
	// owner is nil until then.
	owner *Owner
}

// NewEarlyTakeover returns nil unless Options.AcceptsEarlyHellos is set. The methods of nil do nothing.
// It also needs release 4, since an owner of release 3 may close the idle attempt that an early Hello displaces with a final error.
func (s *Service) NewEarlyTakeover() *EarlyTakeover {
	if !s.options.AcceptsEarlyHellos || !s.env.HasMinRelease(topology.Release4) {
		return nil
	}
	return &EarlyTakeover{service: s}
}

// SetHello takes an early Hello. It ignores that of a session which has never resumed, and so has no owner.
func (e *EarlyTakeover) SetHello(hello Hello) {
	if e != nil && e.owner == nil && hello.State.Attempt != 0 {
		hello.IsWatchedOwnerSilent = true
		e.hello, e.expiresAt = hello, e.service.env.Now()+earlyHelloLifetime
	}
}

// HandleOwnerState follows each SetHello, and each change of the watched owner's state. It returns what to tell the encoder.
// isUnusual is standby.Watch.IsSilenceUnusual.
func (e *EarlyTakeover) HandleOwnerState(state protocol.OwnerState, isUnusual bool) protocol.Notice {
	if e == nil {
		return protocol.Notice{Owner: state}
	}
	s := e.service
	isConfirmed := state == protocol.OwnerSilent && s.env.Now() < e.expiresAt // L8: both have lost the owner
	if isConfirmed && isUnusual && e.owner == nil && s.canServe(e.hello) {
		s.env.Metrics.Add(&earlyTakeovers, 1)
		e.owner = s.Connect(e.hello, absentEncoder{})
		s.env.AfterFunc(attachTimeout, e.disconnect)
	}
	return protocol.Notice{Owner: state, AcceptsHello: true, IsTakingOver: e.owner != nil}
}

// canServe is false if hello would be refused at once. Its encoder then need not leave an owner that may return.
func (s *Service) canServe(hello Hello) bool {
	return !s.peers.GetStatus(s.env.Self).IsDraining && s.flow.CheckAdmission(hello.State.AdmittedAt != 0) == nil && s.checkQuorum(hello.Stream) == nil
}

// attach returns the owner that serves encoder from now on, or nil if hello needs a takeover of its own.
func (e *EarlyTakeover) attach(hello Hello, encoder Encoder) *Owner {
	if e == nil || e.owner == nil {
		return nil
	}
	o := e.owner
	if !o.awaitsEncoder() || !hello.repeats(e.hello) {
		e.disconnect()
		return nil
	}
	o.service.env.Metrics.Add(&attachedTakeovers, 1)
	o.encoder, o.hello.Attempt, o.hello.CountReads = encoder, hello.Attempt, hello.CountReads
	o.receipts.applyHello(hello, o.service.env.Now())
	if o.state.isTakingOver() {
		o.takeover.claim.Attempt = hello.Attempt // L8: its own proposal refuses no retry
	} else {
		encoder.Resume(o.getResumeState(), o.acked)
	}
	return o
}

// repeats reports whether h differs from early in nothing that a takeover checks or records, and is the next attempt.
func (h Hello) repeats(early Hello) bool {
	return h.State.Session == early.State.Session && // L8: the same session
		h.State.Epoch == early.State.Epoch && h.Attempt == early.Attempt+1 && h.IsIdle == early.IsIdle && h.IsLiveFirst == early.IsLiveFirst &&
		h.Attributes.KeyGeneration == early.Attributes.KeyGeneration && // L8: the same key
		h.AckedOffset == early.AckedOffset // L8: the same acked offset
}

// disconnect seals the stream as after any other connection, unless an encoder has attached.
func (e *EarlyTakeover) disconnect() {
	if e.owner.awaitsEncoder() {
		e.owner.Disconnect()
	}
}

func (o *Owner) awaitsEncoder() bool {
	return o.encoder == absentEncoder{} && o.state != ownerClosed && o.inputError == nil
}

// absentEncoder stands in for the encoder of an early takeover. The next Hello gets the result, or else finds it again.
type absentEncoder struct{}

func (absentEncoder) Resume(ResumeState, protocol.Offset) {}
func (absentEncoder) Ack(protocol.Offset)                 {}
func (absentEncoder) UpdateState(ResumeState)             {}
func (absentEncoder) Close(error)                         {}
