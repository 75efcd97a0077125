// Package srt accepts SRT callers that publish MPEG-TS, and splits it into chunks.
//
// Invariants:
//   - A caller is accepted only once its sink is open.
//   - A packet is delayed only while an earlier one is missing, and then until no oldest missing packet has
//     arrived for the recovery timeout. The flow window bounds the packets that wait.
//   - Every acknowledged packet reaches the sink, unless the input is invalid or the sink fails.
//
// It uses gosrt's packet codec and encryption, but not its connection, which is built for playout:
// it delays every packet by the latency, and discards them at a close. See journal/media-ingest.md.
package srt

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/datarhei/gosrt/packet"

	"github.com/covey-live/baton/internal/media"
)

type listener struct {
	socket     *socket
	passphrase string
	// secret derives cookies and socket IDs, so a handshake needs no state before its conclusion.
	secret      []byte
	connections sync.WaitGroup
	attempts    attemptTable
	memory      memoryUsage

	mutex sync.Mutex
	// inboxes has an entry for each running connection. It gets no new one once isStopping is set.
	inboxes map[connectionKey]chan<- datagram
	// publisherInboxes has those of the accepted publishers, which may continue from another port.
	publisherInboxes map[hostKey]chan<- datagram
	isStopping       bool
	// pendingCount is the number of connections whose caller is not yet accepted.
	pendingCount int
}

type connectionKey struct {
	source   netip.AddrPort
	socketID uint32
}

// Listen opens a UDP listener. With a passphrase, it accepts only callers that encrypt with it.
func Listen(address, passphrase string) (media.Listener, error) {
	err := ValidatePassphrase(passphrase)
	if err != nil {
		return nil, err
	}
	socket, err := openSocket(address)
	if err != nil {
		return nil, err
	}
	return &listener{socket: socket, passphrase: passphrase, secret: []byte(rand.Text()), inboxes: map[connectionKey]chan<- datagram{}, publisherInboxes: map[hostKey]chan<- datagram{}}, nil
}

// Addr implements media.Listener.
func (l *listener) Addr() net.Addr { return l.socket.conn.LocalAddr() }

// Serve implements media.Listener. The connections share the socket, so it closes after them.
func (l *listener) Serve(ctx context.Context, handler media.Handler) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { l.dispatchDatagrams(ctx, handler) })
	<-ctx.Done()
	l.mutex.Lock()
	l.isStopping = true
	l.mutex.Unlock()
	l.connections.Wait()
	return l.socket.conn.Close()
}

func (l *listener) dispatchDatagrams(ctx context.Context, handler media.Handler) {
	for {
		received, source, err := l.socket.readPacket()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
		case isHandshake(received):
			l.handleHandshake(ctx, handler, received, source)
		default:
			l.forwardPacket(connectionKey{source, received.Header().DestinationSocketId}, received)
		}
	}
}

func isHandshake(received packet.Packet) bool {
	return received.Header().IsControlPacket && received.Header().ControlType == packet.CTRLTYPE_HANDSHAKE
}

// forwardPacket reports whether a connection has exactly this key. A packet that does not fit is retransmitted.
func (l *listener) forwardPacket(key connectionKey, received packet.Packet) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	inbox, found := l.inboxes[key]
	if !found && !isHandshake(received) {
		inbox, received.Header().Addr = l.publisherInboxes[key.omitPort()], net.UDPAddrFromAddrPort(key.source)
	}
	select {
	case inbox <- datagram{received, time.Now()}:
	default:
	}
	return found
}

// startConnection reports false if the listener is stopping, or has maxPendingCallers.
func (l *listener) startConnection(ctx context.Context, handler media.Handler, key connectionKey, c *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopping || l.pendingCount >= maxPendingCallers {
		return false
	}
	l.inboxes[key] = c.inbox
	l.pendingCount++
	leavePending := sync.OnceFunc(func() { l.pendingCount-- })
	c.memory, c.onAccept = &l.memory, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.inboxes[key] = c.inbox
		if !c.isReader {
			l.publisherInboxes[key.omitPort()] = c.inbox
		}
		leavePending()
	}
	l.connections.Go(func() {
		serveConnection(ctx, c, handler, &l.attempts)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.inboxes, key)
		delete(l.publisherInboxes, key.omitPort())
		leavePending()
		l.memory.packetCount.Add(-int64(c.chargedCount))
	})
	return true
}
