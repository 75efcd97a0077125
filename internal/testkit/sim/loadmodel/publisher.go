package loadmodel

import (
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// windowBytes is the limit of package publish on a connection's unacked bytes.
	windowBytes = 2 << 20
	// minRefusalBackoff doubles with each refusal, up to maxRefusalBackoff.
	minRefusalBackoff, maxRefusalBackoff = time.Second, 16 * time.Second
)

// Offer describes publishers to start.
type Offer struct {
	Count int
	Media Media
	// Nodes get the publishers at random. A publisher's home is the site of its first node.
	Nodes []*world.Node
	// Spread is the time over which they start.
	Spread time.Duration
}

// Publisher is an encoder with the client's decisions.
type Publisher struct {
	Stream                     string
	Media                      Media
	Home                       *world.Node
	HandoffCount, RefusalCount int

	cluster   *Cluster
	startedAt time.Duration
	state     ingest.ResumeState
	attempt   uint32
	// session is nil between connections.
	session                *session
	isAdmitted, hasResumed bool
	sentCount, ackedCount  int
	closeCount             int
	maxAckDelay            time.Duration
	// ackTimes is indexed by chunk.
	ackTimes      []time.Duration
	wasRedirected bool
	redirectCount int
	supervisor
}

// StartPublishers returns at once.
func (c *Cluster) StartPublishers(offer Offer) (started Group) {
	for range offer.Count {
		delay := c.DrawDuration(offer.Spread)
		p := &Publisher{
			Stream: fmt.Sprint("stream", len(c.Publishers)), Media: offer.Media, Home: offer.Nodes[c.Random.IntN(len(offer.Nodes))],
			cluster: c, startedAt: c.Now() + delay,
		}
		c.Publishers, started = append(c.Publishers, p), append(started, p)
		c.AfterFunc(delay, func() {
			p.dialNode(p.Home)
			p.runEncoder()
		})
	}
	return started
}

// GetNode returns the node of the current connection, or nil.
func (p *Publisher) GetNode() *world.Node {
	if p.session == nil {
		return nil
	}
	return p.session.node
}

// Reconnect closes the publisher's connections, and resumes on node.
func (p *Publisher) Reconnect(node *world.Node) {
	p.stopSupervision()
	p.dialNode(node)
}

func (p *Publisher) getAge(index int) time.Duration {
	return p.cluster.Now() - p.startedAt - time.Duration(index)*p.Media.ChunkInterval
}

func (p *Publisher) getBacklog() time.Duration {
	return max(0, p.getAge(p.ackedCount))
}

func (p *Publisher) runEncoder() {
	p.sendChunks()
	p.cluster.AfterFunc(p.Media.ChunkInterval-p.getAge(0)%p.Media.ChunkInterval, p.runEncoder)
}

func (p *Publisher) sendChunks() {
	current := p.session
	if current == nil || !p.hasResumed {
		return
	}
	for ; p.getAge(p.sentCount) >= 0 && p.Media.getOffset(p.sentCount) < p.Media.getOffset(p.ackedCount)+windowBytes; p.sentCount++ {
		chunk := p.Media.GetChunk(p.sentCount)
		current.sendUp(frameBytes+len(chunk.Payload), func() { current.owner.Write(chunk) })
	}
}

// startSession makes opened the connection to the owner.
func (p *Publisher) startSession(opened *socket, watchedOwner topology.NodeID) {
	if p.hasResumed && p.isAdmitted {
		p.HandoffCount++
	}
	current := &session{socket: opened, publisher: p}
	p.startSupervision(current)
	hello := ingest.Hello{Stream: p.Stream, IsOptimistic: true, AcceptsRedirect: !p.wasRedirected, WatchedOwner: watchedOwner}
	sendHello := func() {
		p.attempt++
		hello.State, hello.Attempt, hello.AckedOffset, p.sentCount = p.state, p.attempt, p.Media.getOffset(p.ackedCount), p.ackedCount
		current.sendUp(frameBytes, func() { current.start(hello) })
		p.sendChunks()
	}
	if p.state.Session != 0 {
		sendHello()
		return
	}
	current.sendRequest(func() {
		current.engine.Ingest.CreateSessionFor(hello, func(state ingest.ResumeState, _ record.Record, err error) {
			if redirect, isRedirect := errors.AsType[*ingest.RedirectError](err); isRedirect {
				current.sendFrame(func() { p.followRedirect(redirect.Target.ID) })
				return
			}
			if err != nil {
				current.Close(err)
				return
			}
			current.sendFrame(func() {
				p.state, p.attempt = state, 0
				sendHello()
			})
		})
	})
}

// followRedirect closes the first connection at once, whereas a client keeps it in case target fails.
func (p *Publisher) followRedirect(target topology.NodeID) {
	p.stopSupervision()
	p.wasRedirected, p.redirectCount = true, p.redirectCount+1
	p.dialNode(p.cluster.GetNode(target))
}

func (p *Publisher) handleResume(state ingest.ResumeState, committed protocol.Offset) {
	p.state, p.hasResumed, p.isAdmitted = state, true, true
	p.handleAck(committed)
}

func (p *Publisher) handleAck(committed protocol.Offset) {
	c := p.cluster
	for ; p.Media.getOffset(p.ackedCount) < committed; p.ackedCount++ {
		p.ackTimes = append(p.ackTimes, c.Now())
		p.maxAckDelay, c.ackDelays = max(p.maxAckDelay, p.getAge(p.ackedCount)), append(c.ackDelays, p.getAge(p.ackedCount))
		c.ackedBytes += int(p.Media.getOffset(p.ackedCount+1) - p.Media.getOffset(p.ackedCount))
	}
	p.sentCount = max(p.sentCount, p.ackedCount)
	p.sendChunks()
}

// handleClose takes the node's last frame.
func (p *Publisher) handleClose(err error) {
	if !p.hasResumed {
		p.state = ingest.ResumeState{}
	}
	switch code := protocol.GetCode(err); {
	case err == nil:
		p.stopSupervision()
	case code == protocol.CodeOverloaded:
		p.stopSupervision()
		backoff := min(minRefusalBackoff<<min(p.RefusalCount, 4), maxRefusalBackoff)
		p.isAdmitted, p.RefusalCount = false, p.RefusalCount+1
		p.cluster.AfterFunc(backoff/2+p.cluster.DrawDuration(backoff/2), func() { p.dialNearestNodes(nil, p.startDialedSession) })
	default:
		if p.isAdmitted {
			p.closeCount++
		}
		p.handleConnectionLoss(code)
	}
}
