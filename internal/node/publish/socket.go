package publish

import (
	"cmp"
	"math"
	"net"
	"slices"

	"github.com/covey-live/baton/internal/serverkit/connlimit"
	"github.com/covey-live/baton/protocol"
)

// MaxStreamSockets holds the connections of an attempt, and those of the attempt that replaces it.
const MaxStreamSockets = 2 * protocol.MaxAttemptConnections

// evictionSampleSize bounds the streams that one admission inspects. If a tenth of the streams fill the node,
// a sample has none of them with a probability of 0.1%.
const evictionSampleSize = 64

var errNodeFull = protocol.Errorf(protocol.CodeOverloaded, "the node has reached max_connections, and a stream with fewer connections needs this one")

var errSocketLimit = protocol.Errorf(protocol.CodeOverloaded, "the stream has %d connections to this node, which is its limit", MaxStreamSockets)

// SocketRequest describes an authorized transport connection of an encoder.
type SocketRequest struct {
	Stream string
	// KeyGeneration is 0 for a token.
	KeyGeneration uint64
	// Conn is nil unless package connlimit counts the socket.
	Conn net.Conn
	// Close starts to close the socket. It must not wait for the encoder.
	Close func(cause error)
}

// streamSockets holds the sockets of one stream on this node, oldest first, and the rate limit that they share.
type streamSockets struct {
	sockets     []*Socket
	rateLimiter rateLimiter
}

// Socket counts one transport connection against the limits of its stream.
type Socket struct {
	service *Service
	request SocketRequest
	// rateLimiter has the tokens of the stream, and the delay of this socket.
	rateLimiter rateLimiter
	// connection is guarded by the service's mutex. It is nil until the socket carries a session.
	connection *Connection
}

// ActivateConnection is connlimit.Activate for an encoder of stream. At the node's limit it takes the slot of a
// stream with more sockets, so that the sockets of a few streams cannot lock out the others.
func (s *Service) ActivateConnection(conn net.Conn, stream string) error {
	err := connlimit.Activate(conn, connlimit.PriorityHigh)
	if err == nil {
		return nil
	}
	evicted := s.unregisterSurplusSocket(stream)
	if evicted == nil {
		return err
	}
	connlimit.Deactivate(evicted.request.Conn)
	defer evicted.request.Close(errNodeFull)
	return connlimit.Activate(conn, connlimit.PriorityHigh)
}

// unregisterSurplusSocket returns nil, or a socket of a stream with at least two more than admittedStream.
// It prefers a standby to a socket of a session, which continues on its other ones.
func (s *Service) unregisterSurplusSocket(admittedStream string) (evicted *Socket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	minCount, highestRank, sampleCount := 2, 0, 0
	if admitted := s.sockets[admittedStream]; admitted != nil {
		minCount += len(admitted.sockets)
	}
	for _, stream := range s.sockets { // The order is random.
		if rank := len(stream.sockets); rank >= minCount {
			candidate := stream.findEvictionCandidate()
			if candidate.getPriority() != ownerPriority {
				rank += MaxStreamSockets
			}
			if rank > highestRank {
				evicted, highestRank = candidate, rank
			}
		}
		sampleCount++
		if sampleCount == evictionSampleSize {
			break
		}
	}
	if evicted != nil {
		evicted.unregister()
	}
	return evicted
}

// findEvictionCandidate returns the oldest socket with the lowest priority. It requires the mutex.
func (s *streamSockets) findEvictionCandidate() *Socket {
	return slices.MinFunc(s.sockets, func(a, b *Socket) int { return cmp.Compare(a.getPriority(), b.getPriority()) })
}

// AdmitSocket precedes any use of an encoder's socket. The caller must call Release.
//
// Beyond MaxStreamSockets it closes a socket of the stream, which may be this one. Refusing the newest would
// let the holder of a reset key, whose signature stays valid, lock out the current key.
func (s *Service) AdmitSocket(request SocketRequest) *Socket {
	added := &Socket{service: s, request: request}
	var evicted *Socket
	s.mutex.Lock()
	stream := s.sockets[request.Stream]
	if stream == nil {
		stream = &streamSockets{rateLimiter: newRateLimiter()}
		s.sockets[request.Stream] = stream
	}
	added.rateLimiter = stream.rateLimiter
	stream.sockets = append(stream.sockets, added)
	if len(stream.sockets) > MaxStreamSockets {
		evicted = stream.findEvictionCandidate()
		evicted.unregister()
	}
	s.mutex.Unlock()
	if evicted != nil {
		connlimit.Deactivate(evicted.request.Conn)
		evicted.request.Close(errSocketLimit)
	}
	return added
}

// ThrottleFrame sleeps until one more frame is within the stream's rate limit. Calls must not overlap.
func (k *Socket) ThrottleFrame() error { return k.rateLimiter.throttleChunk(0) }

// SetConnection makes the socket the last of its stream to be evicted while connection owns the stream.
func (k *Socket) SetConnection(connection *Connection) {
	k.service.mutex.Lock()
	defer k.service.mutex.Unlock()
	k.connection = connection
}

// Release ends the count. A socket that is still open is idle from then on, as package connlimit defines it.
func (k *Socket) Release() {
	k.service.mutex.Lock()
	k.unregister()
	k.service.mutex.Unlock()
	connlimit.Deactivate(k.request.Conn)
}

const ownerPriority = math.MaxUint64

// getPriority ranks the owner's sockets above tokens, and tokens above keys. It requires the mutex.
func (k *Socket) getPriority() uint64 {
	if c := k.connection; c != nil && c.status.IsResumed && !c.status.IsClosed {
		return ownerPriority
	}
	return cmp.Or(k.request.KeyGeneration, ownerPriority-1)
}

// unregister requires the mutex.
func (k *Socket) unregister() {
	stream := k.service.sockets[k.request.Stream]
	if stream == nil { // The socket was evicted, and the others have closed.
		return
	}
	stream.sockets = slices.DeleteFunc(stream.sockets, func(other *Socket) bool { return other == k })
	if len(stream.sockets) == 0 {
		delete(k.service.sockets, k.request.Stream)
	}
}
