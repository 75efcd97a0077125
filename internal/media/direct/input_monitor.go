package direct

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	probeInterval = 50 * time.Millisecond
	// These are the delays that a dead owner adds, after and before heartbeats show it.
	unreachableProbeTimeout = 500 * time.Millisecond
	probeTimeout            = 2 * time.Second
	// watchTimeout leaves 10 s of an API reply's 30 s for the takeover.
	watchTimeout = ingest.DirectInputTimeout
)

// inputProbe asks a node for the state of the socket of one of its sessions.
type inputProbe struct {
	Session record.SessionID `cbor:"1,keyasint"`
	// CanWait is set if no encoder loses video while the session commits its input.
	CanWait bool `cbor:"2,keyasint,omitempty"`
}

type inputProbeReply struct {
	HasSession bool `cbor:"1,keyasint,omitempty"`
	// InputWait is the total time for which the connection has waited for its encoder.
	InputWait time.Duration `cbor:"2,keyasint,omitempty"`
	// Received is the end of the chunks read from the encoder, and 0 during the first takeover.
	Received protocol.Offset `cbor:"3,keyasint,omitempty"`
	// MediaTime is the duration of those chunks. Backlog estimates how much more the encoder has produced.
	MediaTime time.Duration `cbor:"4,keyasint,omitempty"`
	Backlog   time.Duration `cbor:"5,keyasint,omitempty"`
	// IsBetweenMessages is set if the connection is known to wait with no part of a message.
	IsBetweenMessages bool `cbor:"6,keyasint,omitempty"`
	// Host is the IP address of the encoder. Earlier releases omit it.
	Host []byte `cbor:"7,keyasint,omitempty"`
	// HasEncoderClosed is set if the node has all the input of the connection.
	HasEncoderClosed bool `cbor:"8,keyasint,omitempty"`
	// HasRecentProgress is set if the session has read or committed input within maxProgressAge.
	HasRecentProgress bool `cbor:"9,keyasint,omitempty"`
}

func (*inputProbe) Route() env.Route      { return env.Route{Kind: 84, Lane: env.LaneControl} }
func (*inputProbeReply) Route() env.Route { return env.Route{Kind: 85, Lane: env.LaneControl} }

// InputMonitor observes the encoders of direct sessions on any node. It is used only in events.
type InputMonitor struct {
	env   *env.Env
	peers *peers.Monitor
	// sessions holds this node's sessions, whether or not they have their lease at the moment.
	sessions map[record.SessionID]func(*inputProbe) inputProbeReply
}

// NewInputMonitor also makes the end of a stream wait for the input that a node has received.
// It registers a message handler, so it must run before the network starts.
func NewInputMonitor(engine *engine.Engine) *InputMonitor {
	m := &InputMonitor{env: engine.Env, peers: engine.Peers, sessions: map[record.SessionID]func(*inputProbe) inputProbeReply{}}
	env.Serve(m.env.Router, m.handleProbe)
	engine.Ingest.SetEndBarrier(func(latest record.Record, done func(error)) {
		m.watchPublisher(latest, endLimits, func(_ publisherState, err error) { done(err) })
	})
	return m
}

// CountSessions returns how many sessions of this node are connected or have input to commit.
func (m *InputMonitor) CountSessions() int { return len(m.sessions) }

func (m *InputMonitor) handleProbe(_ env.Sender, request *inputProbe, respond func(*inputProbeReply)) {
	var reply inputProbeReply
	if describeInput, found := m.sessions[request.Session]; found {
		reply = describeInput(request)
	}
	respond(&reply)
}

// watchPublisher reports the state of the session of latest, once its connection has no backlog.
func (m *InputMonitor) watchPublisher(latest record.Record, limits watchLimits, done func(publisherState, error)) {
	node := m.findDirectNode(latest, limits.awaitsSilentNode)
	if node == "" {
		done(publisherNotDirect, nil)
		return
	}
	watch, deadline := inputWatch{limits: limits}, m.env.Now()+watchTimeout
	var sendProbe func(timeout time.Duration)
	sendProbe = func(timeout time.Duration) {
		env.Call(m.env.Router, node, &inputProbe{Session: latest.Session, CanWait: limits.awaitsSilentNode}, timeout, func(_ env.Sender, reply *inputProbeReply, err error) {
			state, isDecided := publisherSilent, !limits.awaitsSilentNode || m.env.Topology.Map().IsLost(node)
			if err == nil {
				state, isDecided = watch.addReply(*reply)
			}
			switch {
			case isDecided:
				done(state, nil)
			case m.env.Now() >= deadline:
				done(publisherSending, watch.checkTimeout())
			default:
				m.env.AfterFunc(probeInterval, func() { sendProbe(probeTimeout) })
			}
		})
	}
	if m.peers.GetStatus(node).IsReachable {
		sendProbe(probeTimeout)
	} else {
		sendProbe(max(unreachableProbeTimeout, limits.silence))
	}
}

// findDirectNode returns the node that may hold input of the direct session of latest, or "".
func (m *InputMonitor) findDirectNode(latest record.Record, includesUnreachable bool) topology.NodeID {
	var node topology.NodeID
	switch last := latest.GetLastConnection(); {
	case latest.Attributes.ReconnectWindow == 0 || latest.Ended:
	case latest.Open != nil:
		return latest.Open.Owner
	case last.EndReason == protocol.ReasonClosed: // Only the session records that, once it holds no input.
	case last.EndReason == protocol.ReasonIdle, latest.Revision.Version == 1 && last.Node != "": // A takeover sealed it, not the session.
		node = last.Node
	case latest.Revision.Version == 1 && len(latest.Sealed) > 0: // The first release lists no connections.
		node = latest.Sealed[len(latest.Sealed)-1].Owner
	}
	if node == "" || includesUnreachable || m.peers.GetStatus(node).IsReachable {
		return node
	}
	return ""
}
