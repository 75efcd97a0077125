package ingest

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// minInputWait is how long a connection must wait for its encoder to count as open and without
	// a backlog. The connection of an encoder that has closed never waits.
	minInputWait      = 250 * time.Millisecond
	inputPollInterval = 50 * time.Millisecond
	// maxBusyWait per poll is only the duration of reads, which must not add up to minInputWait.
	maxBusyWait = inputPollInterval / 10
	// These are the delays that a dead owner adds, after and before heartbeats show it.
	unreachableProbeTimeout = 500 * time.Millisecond
	inputProbeTimeout       = 2 * time.Second
	// leaseRegainTimeout is how long after a lost lease a session with input starts its next takeover.
	leaseRegainTimeout = time.Second
	// maxPendingInputBytes exceeds Linux's largest default TCP buffers plus the window of a
	// connection, so an encoder that commits more is still sending.
	maxPendingInputBytes = 48 << 20
	// pendingInputTimeout leaves 10 s of an API reply's 30 s for the takeover.
	pendingInputTimeout = 20 * time.Second
)

// inputProbe asks the owner of a session that has Hello.GetInputWait for its progress.
type inputProbe struct {
	Session record.SessionID `cbor:"1,keyasint"`
}

type inputProbeReply struct {
	IsOwner   bool            `cbor:"1,keyasint,omitempty"`
	InputWait time.Duration   `cbor:"2,keyasint,omitempty"`
	Committed protocol.Offset `cbor:"3,keyasint,omitempty"`
}

func (*inputProbe) Route() env.Route { return env.Route{Kind: 84, Lane: env.LaneControl} }

func (*inputProbeReply) Route() env.Route {
	return env.Route{Kind: 85, Lane: env.LaneControl}
}

func (s *Service) handleInputProbe(_ env.Sender, request *inputProbe, respond func(*inputProbeReply)) {
	var reply inputProbeReply
	if owner, found := s.directOwners[request.Session]; found {
		reply = inputProbeReply{IsOwner: true, InputWait: owner.hello.GetInputWait(), Committed: owner.acked}
	}
	respond(&reply)
}

// WaitForPendingInput lets the session of latest commit the input that its node has received, if
// its encoder cannot resend. It calls done once the owner is gone or has waited minInputWait for
// more input, and at the latest after maxPendingInputBytes or pendingInputTimeout.
func (s *Service) WaitForPendingInput(latest record.Record, done func()) {
	node := s.findDirectNode(latest)
	if node == "" {
		done()
		return
	}
	w := &inputWatch{Service: s, node: node, session: latest.Session, deadline: s.env.Now() + pendingInputTimeout, done: done}
	timeout := inputProbeTimeout
	if !s.peers.GetStatus(node).IsReachable {
		timeout = unreachableProbeTimeout
	}
	w.sendProbe(timeout)
}

// findDirectNode returns the node that may hold input of the direct session of latest, or "".
func (s *Service) findDirectNode(latest record.Record) topology.NodeID {
	switch {
	case latest.Attributes.ReconnectWindow == 0 || latest.Ended:
	case latest.Open != nil:
		return latest.Open.Owner
	case latest.Revision.Version == 1 && len(latest.Sealed) > 0: // A takeover sealed it, not the session.
		if node := latest.Sealed[len(latest.Sealed)-1].Owner; s.peers.GetStatus(node).IsReachable {
			return node
		}
	}
	return ""
}

// releaseDirectOwner stops answering probes for a closed owner, but not while its session may be
// about to regain the lease.
func (s *Service) releaseDirectOwner(closed *Owner, cause error) {
	session := closed.hello.State.Session
	release := func() {
		if s.directOwners[session] == closed {
			delete(s.directOwners, session)
		}
	}
	if s.directOwners[session] == closed && cause != nil && protocol.GetCode(cause).IsRetryable() {
		s.env.AfterFunc(leaseRegainTimeout, release)
	} else {
		release()
	}
}

// inputWatch is one call of WaitForPendingInput.
type inputWatch struct {
	*Service
	node          topology.NodeID
	session       record.SessionID
	deadline      time.Duration
	done          func()
	firstReply    *inputProbeReply
	lastInputWait time.Duration
}

func (w *inputWatch) sendProbe(timeout time.Duration) {
	env.Call(w.env.Router, w.node, &inputProbe{Session: w.session}, timeout, w.handleReply)
}

func (w *inputWatch) handleReply(_ env.Sender, reply *inputProbeReply, err error) {
	if err != nil || !reply.IsOwner || w.env.Now() >= w.deadline {
		w.done()
		return
	}
	w.firstReply = cmp.Or(w.firstReply, reply)
	first := w.firstReply
	first.Committed = cmp.Or(first.Committed, reply.Committed) // Committed is 0 during the owner's takeover.
	if reply.InputWait < w.lastInputWait+maxBusyWait {
		first.InputWait = reply.InputWait
	}
	w.lastInputWait = reply.InputWait
	if reply.InputWait >= first.InputWait+minInputWait || reply.Committed > first.Committed+maxPendingInputBytes {
		w.done()
		return
	}
	w.env.AfterFunc(inputPollInterval, func() { w.sendProbe(inputProbeTimeout) })
}
