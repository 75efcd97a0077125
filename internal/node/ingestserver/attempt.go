package ingestserver

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// throttleThreshold is the blockedTime from which receipts report throttling. It is reached by one
// wait of that length, or by shorter ones that take over half of the time.
const throttleThreshold = 100 * time.Millisecond

var errAttemptClosed = protocol.Errorf(protocol.CodeLeaseLost, "the attempt named in Join is not open on this node")

// attempt merges the sockets of one version 2 attempt into one publish.Connection, which stays
// open as long as any of them.
type attempt struct {
	connection *publish.Connection
	workers    sync.WaitGroup
	// reporters run attemptConnection.reportStatuses. The last status waits for them.
	reporters sync.WaitGroup
	// statusMutex keeps a status from reaching a socket before frameSender.attach. It is taken before mutex.
	statusMutex sync.Mutex

	mutex       sync.Mutex
	status      publish.Status
	connections []*attemptConnection
	assembler   uplink.Assembler
	isAppending bool
	hasJoins    bool
	// endOffset is math.MaxUint64 before EndAt.
	endOffset protocol.Offset
	isEnded   bool
	// waitCount calls may be blocked. blockedTime, as of measuredAt, rises during them and falls otherwise.
	waitCount   int
	blockedTime time.Duration
	measuredAt  time.Time
	// latest has carried the last Chunk or Piece.
	latest *attemptConnection
}

// attemptConnection is one socket of an attempt, whose mutex guards the fields from progress on.
type attemptConnection struct {
	attempt  *attempt
	sender   *frameSender
	progress protocol.ConnectionProgress
	activeAt time.Time
	// readingBytes is the length of the whole chunk that the socket is reading, or 0.
	readingBytes int
	// isReadingNext is set on at most one connection, whose chunk must not wait for later ones.
	isReadingNext bool
	// isStatusDue is set until sender gets the attempt's status, and isReceiptDue until it gets the request for a Receipt.
	isStatusDue, isReceiptDue bool
	// isReporting is set while reportStatuses runs.
	isReporting bool
}

func newAttempt(connection *publish.Connection, ackedOffset protocol.Offset) *attempt {
	a := &attempt{connection: connection, endOffset: math.MaxUint64}
	a.assembler.SkipTo(ackedOffset)
	return a
}

// addConnection makes sender report the attempt. At the limit it closes the socket that has been idle
// longest, which is probably one that an outage has left behind.
func (a *attempt) addConnection(number uint32, sender *frameSender) (*attemptConnection, error) {
	a.sendReceipts() // The encoder would otherwise give up the earlier sockets whose heartbeats are merely late.
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	added := &attemptConnection{attempt: a, sender: sender, progress: protocol.ConnectionProgress{Connection: number}, activeAt: time.Now()}
	status, err := a.insertConnection(added)
	if err != nil {
		return nil, err
	}
	sender.attach(added, number != 0, status)
	return added, nil
}

func (a *attempt) insertConnection(added *attemptConnection) (publish.Status, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.status.IsClosed {
		return a.status, errAttemptClosed
	}
	if slices.ContainsFunc(a.connections, func(c *attemptConnection) bool { return c.progress.Connection == added.progress.Connection }) {
		return a.status, protocol.Errorf(protocol.CodeBadRequest, "the attempt already has connection=%d", added.progress.Connection)
	}
	if len(a.connections) == protocol.MaxAttemptConnections {
		a.removeConnection(slices.MinFunc(a.connections, func(x, y *attemptConnection) int { return x.activeAt.Compare(y.activeAt) }))
	}
	a.connections, a.hasJoins = append(a.connections, added), added.progress.Connection != 0
	return a.status, nil
}

// removeConnection requires the mutex.
func (a *attempt) removeConnection(removed *attemptConnection) {
	a.connections = slices.DeleteFunc(a.connections, func(c *attemptConnection) bool { return c == removed })
	if a.latest == removed {
		a.latest = nil
	}
	removed.sender.conn.interrupt()
}

// isAttemptError reports whether cause is invalid input, as opposed to a failure of one socket.
func isAttemptError(cause error) bool {
	code := protocol.GetCode(cause)
	return !code.IsRetryable() && code != protocol.CodeTokenExpired && code != protocol.CodeTokenRevoked
}

// leave removes the socket, unless it is the last one or the attempt is closed.
func (c *attemptConnection) leave() (hasLeft bool) {
	a := c.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.status.IsClosed || len(a.connections) == 1 && a.connections[0] == c {
		return false
	}
	a.removeConnection(c)
	return true
}

func (a *attempt) fillReceipt(receipt *protocol.Receipt) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	receipt.CommittedOffset, receipt.AssembledOffset = a.status.Committed, a.assembler.GetNextOffset()
	a.updateBlockedTime()
	receipt.IsThrottled = a.blockedTime > throttleThreshold
	receipt.Connections = receipt.Connections[:0]
	for _, c := range a.connections {
		receipt.Connections = append(receipt.Connections, c.progress)
	}
}

// reserveBuffer precedes the reading of a whole chunk. The chunks that other sockets are reading
// count against the session's allowance, like those in the assembler.
func (c *attemptConnection) reserveBuffer(header protocol.ChunkHeader) (buffer *publish.Buffer, err error) {
	a := c.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, heldBytes, err := a.checkChunk(header)
	if err != nil {
		return nil, err
	}
	c.isReadingNext = header.Offset == a.assembler.GetNextOffset() && !slices.ContainsFunc(a.connections, func(other *attemptConnection) bool { return other.isReadingNext })
	if !c.isReadingNext {
		for _, other := range a.connections {
			heldBytes += other.readingBytes
		}
	}
	c.readingBytes = int(header.Length)
	a.runUnlocked(func() { buffer, err = a.connection.ReserveFurtherBuffer(int(header.Length), heldBytes) })
	return buffer, err
}

// addChunk takes the ownership of buffer. It appends on the calling goroutine, so one socket with
// whole chunks costs no wake-up, and gets backpressure from TCP.
func (c *attemptConnection) addChunk(chunk protocol.Chunk, buffer *publish.Buffer) error {
	a := c.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.readingBytes, c.isReadingNext = 0, false
	err := a.checkEnd(chunk.ChunkHeader)
	if err != nil { // EndAt may have arrived during the read.
		buffer.Release()
		return err
	}
	err = a.assembler.AddChunk(chunk, buffer)
	if err != nil {
		return err
	}
	c.countFrame()
	if !a.isAppending && a.hasWork() {
		a.isAppending = true
		a.appendNext()
		a.isAppending = false
	}
	a.startAppending()
	return nil
}

// addPiece appends on another goroutine. The encoder would take a blocked socket for a lossy one.
func (c *attemptConnection) addPiece(piece *protocol.Piece) error {
	a := c.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var buffer *publish.Buffer
	isNew, heldBytes, err := a.checkChunk(piece.ChunkHeader)
	if isNew {
		a.runUnlocked(func() { buffer, err = a.connection.ReserveFurtherBuffer(int(piece.Length), heldBytes) })
	}
	if isNew && err == nil {
		err = a.checkEnd(piece.ChunkHeader)
		if err != nil { // EndAt may have arrived during the wait.
			buffer.Release()
		}
	}
	if err == nil {
		err = a.assembler.AddPiece(piece, buffer)
	}
	if err == nil {
		c.countFrame()
		a.startAppending()
	}
	return err
}

func (a *attempt) setEndOffset(offset protocol.Offset) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if received := a.assembler.GetEndOffset(); offset < received || a.endOffset != math.MaxUint64 && offset != a.endOffset {
		return protocol.Errorf(protocol.CodeBadRequest, "end_offset=%d is below the end of a received chunk, offset=%d, or differs from an earlier EndAt", offset, received)
	}
	a.endOffset = offset
	a.startAppending()
	return nil
}

// endAfterLastChunk handles End, which is valid only if it cannot have overtaken a chunk.
func (a *attempt) endAfterLastChunk() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasJoins {
		return protocol.Errorf(protocol.CodeBadRequest, "an attempt with a Join ends with EndAt, not End")
	}
	filled, end := a.assembler.GetFilledOffset(), a.assembler.GetEndOffset()
	if filled < end && a.status.IsResumed { // Until then, the missing bytes may turn out to be committed.
		return protocol.Errorf(protocol.CodeOffsetGap, "End follows a chunk that ends at offset=%d, but bytes from offset=%d are missing", end, filled)
	}
	a.endOffset = end
	a.startAppending()
	return nil
}

// The remaining methods require the mutex.

func (c *attemptConnection) countFrame() {
	c.progress.FrameCount++
	c.activeAt, c.attempt.latest = time.Now(), c
}

func (a *attempt) checkEnd(header protocol.ChunkHeader) error {
	if header.End() > a.endOffset {
		return protocol.Errorf(protocol.CodeBadRequest, "the chunk at offset=%d ends after end_offset=%d", header.Offset, a.endOffset)
	}
	return nil
}

func (a *attempt) checkChunk(header protocol.ChunkHeader) (isNew bool, heldBytes int, err error) {
	err = a.checkEnd(header)
	if err != nil {
		return false, 0, err
	}
	return a.assembler.CheckChunk(header)
}

func (a *attempt) hasWork() bool {
	return !a.isEnded && !a.status.IsClosed && (a.assembler.HasNextChunk() || a.assembler.GetNextOffset() >= a.endOffset)
}

func (a *attempt) startAppending() {
	if a.isAppending || !a.hasWork() {
		return
	}
	a.isAppending = true
	a.workers.Go(func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for a.hasWork() {
			a.appendNext()
		}
		a.isAppending = false
	})
}

func (a *attempt) appendNext() {
	if a.assembler.GetNextOffset() >= a.endOffset {
		a.isEnded = true
		a.runUnlocked(a.connection.End)
		return
	}
	chunk, buffer := a.assembler.TakeChunk()
	defer buffer.Release()
	a.runUnlocked(func() { _ = a.connection.Write(chunk) }) // It fails only on a closed connection, whose status has the cause.
}

// runUnlocked releases the mutex for a call that may block, and measures the wait.
func (a *attempt) runUnlocked(call func()) {
	a.updateBlockedTime()
	a.waitCount++
	a.mutex.Unlock()
	call()
	a.mutex.Lock()
	a.updateBlockedTime()
	a.waitCount--
}

func (a *attempt) updateBlockedTime() {
	now := time.Now()
	if elapsed := now.Sub(a.measuredAt); a.waitCount > 0 {
		a.blockedTime = min(a.blockedTime+elapsed, 4*throttleThreshold)
	} else {
		a.blockedTime = max(a.blockedTime-elapsed, 0)
	}
	a.measuredAt = now
}
