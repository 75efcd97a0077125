package ingestserver

import (
	"context"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// joinTimeout is how long a Join waits for a Hello that it has overtaken. It allows for two
// retransmissions of that Hello.
const joinTimeout = 2 * time.Second

type attemptKey struct {
	stream  string
	session record.SessionID
	number  uint32
}

// attemptRegistry lists the open attempts of a node. Its zero value is empty.
type attemptRegistry struct {
	mutex   sync.Mutex
	entries map[attemptKey]*attemptEntry
}

type attemptEntry struct {
	// attempt is set before ready is closed.
	attempt        *attempt
	ready          chan struct{}
	setOnce        sync.Once
	referenceCount int
}

func (r *attemptRegistry) acquireEntry(key attemptKey) (entry *attemptEntry, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil {
		r.entries = map[attemptKey]*attemptEntry{}
	}
	entry = r.entries[key]
	if entry == nil {
		entry = &attemptEntry{ready: make(chan struct{})}
		r.entries[key] = entry
	}
	entry.referenceCount++
	return entry, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		entry.referenceCount--
		if entry.referenceCount == 0 {
			delete(r.entries, key)
		}
	}
}

func (r *attemptRegistry) addAttempt(key attemptKey, added *attempt) (remove func()) {
	entry, release := r.acquireEntry(key)
	entry.setOnce.Do(func() {
		entry.attempt = added
		close(entry.ready)
	})
	return release
}

// waitForAttempt returns nil if the attempt is not listed within timeout.
func (r *attemptRegistry) waitForAttempt(key attemptKey, timeout time.Duration) *attempt {
	entry, release := r.acquireEntry(key)
	defer release()
	select {
	case <-entry.ready:
	case <-time.After(timeout):
	}
	select {
	case <-entry.ready:
		return entry.attempt
	default:
		return nil
	}
}

// startAttempt lists the attempt only after Start, because a Join may write at once.
func (r *frameReceiver) startAttempt(hello *ingest.Hello) (err error) {
	started := newAttempt(r.connection, hello.AckedOffset)
	r.attemptConnection, err = started.addConnection(0, r.sender)
	if err != nil {
		return err
	}
	err = r.connection.Start(*hello)
	if err != nil {
		return err
	}
	r.connection.RequestAdvice()
	r.removeAttempt = r.server.attempts.addAttempt(attemptKey{r.stream, hello.State.Session, hello.Attempt}, started)
	return nil
}

func (r *frameReceiver) handleJoin(ctx context.Context, join *protocol.Join) error {
	if !r.isV2 || r.isStarted || join.Connection == 0 {
		return protocol.Errorf(protocol.CodeBadRequest, "Join needs the subprotocol %s, a connection number above 0, and no earlier Hello or Join", protocol.SubprotocolV2)
	}
	if self := string(r.server.Publisher.GetNode().ID); join.Node != "" && join.Node != self {
		return protocol.Errorf(protocol.CodeUnavailable, "Join names node %.100q, but has reached node %q", join.Node, self)
	}
	state, err := r.server.resolveResumeToken(ctx, r.stream, join.ResumeToken)
	if err == nil {
		err = r.server.checkStreamKey(ctx, r.stream, r.keyGeneration, state.KeyGeneration)
	}
	if err != nil {
		return err
	}
	var timeout time.Duration
	if state.Attempt < join.Attempt {
		timeout = joinTimeout
	}
	joined := r.server.attempts.waitForAttempt(attemptKey{r.stream, state.Session, join.Attempt}, timeout)
	if joined == nil {
		return errAttemptClosed
	}
	r.markStarted()
	r.attemptConnection, err = joined.addConnection(join.Connection, r.sender)
	if err != nil {
		return err
	}
	r.admitted.SetConnection(joined.connection)
	r.sender.conn.readCount.Store(&joined.connection.ReadCount)
	err = r.connection.CheckOpen() // A close during the Join has not reached the attempt.
	r.connection.Close(nil)        // It has only sent the heartbeats of the idle socket.
	return err
}

func (r *frameReceiver) handlePiece(piece *protocol.Piece) error {
	if r.attemptConnection == nil {
		return protocol.Errorf(protocol.CodeBadRequest, "Piece needs the subprotocol %s, and must follow Hello or Join", protocol.SubprotocolV2)
	}
	r.pollingStartsAt = time.Now().Add(pollingDelay)
	err := r.attemptConnection.addPiece(piece)
	if err != nil {
		return err
	}
	r.sender.sendReceipt()
	return nil
}

func (r *frameReceiver) handleEndAt(end *protocol.EndAt) error {
	if r.attemptConnection == nil {
		return protocol.Errorf(protocol.CodeBadRequest, "EndAt needs the subprotocol %s, and must follow Hello or Join", protocol.SubprotocolV2)
	}
	return r.attemptConnection.attempt.setEndOffset(end.EndOffset)
}
