// Package directinput decides when the session of an RTMP or SRT encoder may be fenced. That encoder
// cannot resend, so its node has the only copy of the uncommitted input, which a fence turns into a remainder.
// The package does no I/O.
//
// Invariants:
//   - An end fences a session only after its node has reported that it holds no input, has left the cluster,
//     or is silent for WatchTimeout after the broadcast's timeout.
//   - A new encoder waits only for a node that answers and makes progress.
package directinput

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// ProbeInterval separates the probes of one request.
	ProbeInterval = 50 * time.Millisecond
	// These are the delays that a dead owner adds, after and before heartbeats show it.
	unreachableProbeTimeout = 500 * time.Millisecond
	probeTimeout            = 2 * time.Second
	// WatchTimeout and DisconnectTimeout, each with its last probe, leave 3 s of an API reply's 30 s for the takeover.
	WatchTimeout      = 20 * time.Second
	DisconnectTimeout = 3 * time.Second
)

// Monitor observes the direct sessions of any node, and answers for those of its own.
type Monitor struct {
	env   *env.Env
	peers *peers.Monitor
	// sessions holds this node's sessions, whether or not they have their lease at the moment.
	sessions         map[record.SessionID]func(*Probe) Reply
	hasOrphanedSpool bool
}

// NewMonitor registers the message handler.
func NewMonitor(environment *env.Env, monitor *peers.Monitor) *Monitor {
	m := &Monitor{env: environment, peers: monitor, sessions: map[record.SessionID]func(*Probe) Reply{}}
	env.Serve(environment.Router, m.handleProbe)
	monitor.HasDirectInput = func() bool { return len(m.sessions) > 0 || m.hasOrphanedSpool }
	return m
}

// AddSession must precede the first takeover of session. answerProbe must not block.
func (m *Monitor) AddSession(session record.SessionID, answerProbe func(*Probe) Reply) {
	m.sessions[session] = answerProbe
}

// RemoveSession declares that session will write no further chunk.
func (m *Monitor) RemoveSession(session record.SessionID) { delete(m.sessions, session) }

// MarkFenced is RemoveSession for a session that may still have a remainder to write. CountSessions includes it.
func (m *Monitor) MarkFenced(session record.SessionID) { m.sessions[session] = nil }

// HasSession reports whether session is connected to this node, or has input for its stream.
func (m *Monitor) HasSession(session record.SessionID) bool { return m.sessions[session] != nil }

// CountSessions returns how many sessions are connected to this node, or have input to commit.
func (m *Monitor) CountSessions() int { return len(m.sessions) }

// IsDrained reports that no session is left whose input this node could commit before it stops.
func (m *Monitor) IsDrained() bool {
	for session := range m.sessions {
		if m.HasSession(session) || m.env.HasMinRelease(topology.Release5) {
			return false
		}
	}
	return true
}

// SetOrphanedSpool says whether the disk has a spool without a session, which also sets peers.Status.HasDirectInput.
func (m *Monitor) SetOrphanedSpool(hasOrphanedSpool bool) { m.hasOrphanedSpool = hasOrphanedSpool }

// IsDiskUsable is false while this node's disk has failed, or has only its reserve left.
func (m *Monitor) IsDiskUsable() bool { return m.peers.GetStatus(m.env.Self).AcceptsSegments }

func (m *Monitor) handleProbe(_ env.Sender, request *Probe, respond func(*Reply)) {
	var reply Reply
	if answerProbe := m.sessions[request.Session]; answerProbe != nil {
		reply = answerProbe(request)
	}
	reply.CanDisconnect = reply.HasSession
	respond(&reply)
}

// WatchPublisher reports the state of the session of latest, once its connection has no backlog. After
// WatchTimeout it fails with protocol.CodeUnavailable if a repetition can succeed without a loss.
func (m *Monitor) WatchPublisher(latest record.Record, limits Limits, done func(PublisherState, error)) {
	node := latest.FindInputNode()
	isReachable := node != "" && m.peers.GetStatus(node).IsReachable
	if node == "" || !isReachable && !limits.CanWait && latest.Open == nil {
		done(PublisherNotDirect, nil)
		return
	}
	watch, deadline, timeout := Watch{Limits: limits}, m.env.Now()+WatchTimeout, probeTimeout
	if !isReachable {
		timeout = max(unreachableProbeTimeout, limits.Silence)
	}
	m.repeatProbe(node, Probe{Session: latest.Session, CanWait: limits.CanWait}, timeout, func(reply *Reply) (isDone bool) {
		state, isDecided := PublisherSilent, !limits.CanWait
		if reply != nil {
			state, isDecided = watch.AddReply(*reply)
		}
		switch {
		case isDecided:
			done(state, nil)
		case m.env.Now() < deadline:
			return false
		case !limits.CanWait && !watch.hasProgress:
			done(PublisherSending, nil)
		case reply == nil && limits.CanWait && latest.IsTimedOut && m.env.HasMinRelease(topology.Release5):
			done(PublisherClosed, nil) // If the node returns, its input becomes a remainder.
		case reply == nil || reply.HasEncoderClosed:
			done(PublisherSending, explainRefusal(node, reply))
		default:
			done(PublisherBacklogged, nil)
		}
		return true
	})
}

// DisconnectPublisher makes the session of latest stop reading, and waits until it has committed its input.
// canWait is as in Limits.
func (m *Monitor) DisconnectPublisher(latest record.Record, canWait bool, reason protocol.Code, done func(error)) {
	node, deadline := latest.FindInputNode(), m.env.Now()+DisconnectTimeout
	m.repeatProbe(node, Probe{Session: latest.Session, CanWait: canWait, DisconnectReason: reason}, probeTimeout, func(reply *Reply) (isDone bool) {
		switch {
		case reply == nil && !canWait, reply != nil && (!reply.HasSession || reply.IsComplete):
			done(nil)
		case m.env.Now() < deadline:
			return false
		default:
			done(explainRefusal(node, reply))
		}
		return true
	})
}

// repeatProbe passes each reply to handleReply, and nil for a timeout, until that returns true.
// A node that has left the cluster can commit nothing, and so counts as having no session.
func (m *Monitor) repeatProbe(node topology.NodeID, probe Probe, timeout time.Duration, handleReply func(*Reply) (isDone bool)) {
	env.Call(m.env.Router, node, &probe, timeout, func(_ env.Sender, reply *Reply, err error) {
		switch {
		case m.env.Topology.Map().IsLost(node):
			reply = &Reply{}
		case err != nil:
			reply = nil
		}
		isDone := handleReply(reply)
		if !isDone {
			m.env.AfterFunc(ProbeInterval, func() { m.repeatProbe(node, probe, probeTimeout, handleReply) })
		}
	})
}

func explainRefusal(node topology.NodeID, reply *Reply) error {
	if reply == nil {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s does not answer, and may hold uncommitted input of a direct encoder; "+
			"try again when it is back or the broadcast has timed out, or reset the stream's key; that input then becomes a remainder", node)
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the input of a direct encoder is still being committed by node %s; try again", node)
}
