package load

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

// The unacked data of an attempt stays within the reassembly window of 4 MiB and 1,024 chunks.
const (
	maxUnackedBytes  = 3 << 20
	maxUnackedChunks = 1000
)

type hello struct {
	resumeToken     string
	number          uint32
	ackedOffset     int64
	allowsEarlyData bool
}

// input is a frame from one of an attempt's connections. Type 0 is the end of the connection.
type input struct {
	wire.Arrival
	connection *wire.Connection
}

// attempt runs one Hello. Other goroutines may read record once done is closed.
type attempt struct {
	*actor
	session *session
	hello   *hello
	node    *cluster.Node
	record  history.Attempt
	inputs  chan input
	// connections are that of the Hello and the accepted joins.
	connections             []*wire.Connection
	ackedOffset, sentOffset int64
	// live is nil unless Resume has granted live_first.
	live *liveSender

	stop          context.CancelFunc
	done          chan struct{}
	lastArrivalAt atomic.Int64
	advice        atomic.Pointer[wire.Arrival]
	shouldMove    atomic.Bool
}

func (s *session) prepareHello() *hello {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latestAttempt++
	return &hello{s.resumeToken, s.latestAttempt, s.ackedOffset, s.hasResumed && s.drawChance(2)}
}

// startAttempt sends h to the standby, or else to a random node. It returns nil if the dial fails.
func (s *session) startAttempt(ctx context.Context, h *hello) *attempt {
	target := s.standby
	s.standby = nil
	if target == nil {
		target = &standby{node: s.pickNode()}
		var err error
		target.connection, err = s.dialNode(target.node)
		if err != nil {
			return nil
		}
	}
	a := &attempt{
		actor: s.fork(), session: s, hello: h, node: target.node, inputs: make(chan input, 1024), done: make(chan struct{}),
		connections: []*wire.Connection{target.connection}, ackedOffset: h.ackedOffset, sentOffset: h.ackedOffset,
	}
	a.record = history.Attempt{
		Number: h.number, Node: target.node.Name, Subprotocol: target.connection.Subprotocol,
		UsedStandby: target.nextWatchAt != 0, UsedQUIC: target.connection.IsQUIC(), HelloAt: s.History.Now(),
	}
	a.lastArrivalAt.Store(int64(a.record.HelloAt))
	ctx, a.stop = context.WithCancel(ctx)
	s.attempts.Go(func() { a.forwardArrivals(ctx, target.connection) })
	s.attempts.Go(func() {
		defer close(a.done)
		defer a.stop()
		a.exchangeFrames(ctx)
		a.record.ClosedAt = s.History.Now()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.record.Attempts = append(s.record.Attempts, &a.record)
	})
	return a
}

func (a *attempt) forwardArrivals(ctx context.Context, connection *wire.Connection) {
	context.AfterFunc(ctx, connection.Close)
	for isOpen := true; isOpen; {
		var arrival wire.Arrival
		arrival, isOpen = <-connection.Arrivals
		if isOpen {
			a.lastArrivalAt.Store(int64(max(arrival.At, a.record.HelloAt)))
		}
		select {
		case a.inputs <- input{arrival, connection}:
		case <-ctx.Done():
			return
		}
	}
}

func (a *attempt) exchangeFrames(ctx context.Context) {
	a.connections[0].Send(wire.EncodeJSON(wire.Hello, wire.Fields{
		"resume_token": a.hello.resumeToken, "attempt": a.hello.number, "acked_offset": a.hello.ackedOffset, "clock_ms": convertToClock(a.History.Now()),
		"live_first": a.isLiveFirst,
	}))
	if a.record.Subprotocol == wire.Version2 {
		for index := range a.random.IntN(4) {
			a.session.attempts.Go(func() { a.joinAttempt(ctx, 1+index) })
		}
	}
	sendTicks, heartbeatTicks := time.Tick(chunkInterval/2), time.Tick(time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-a.inputs:
			isOver := a.handleInput(received)
			if isOver {
				return
			}
		case <-sendTicks:
			if a.record.ResumedAt != 0 || a.hello.allowsEarlyData {
				a.sendPendingChunks()
			}
		case <-heartbeatTicks:
			for _, connection := range a.connections {
				connection.Send([]byte{wire.Heartbeat})
			}
			if a.record.ResumedAt != 0 && a.record.EndSentAt == 0 && len(a.connections) > 1 && a.live == nil && a.drawChance(6) {
				a.pickConnection().Close()
			}
		}
	}
}

func (a *attempt) joinAttempt(ctx context.Context, connectionNumber int) {
	connection, err := a.session.dialNode(a.node)
	if err == nil {
		connection.Send(wire.EncodeJSON(wire.Join, wire.Fields{"resume_token": a.hello.resumeToken, "attempt": a.hello.number, "connection": connectionNumber}))
		a.forwardArrivals(ctx, connection)
	}
}

func (a *attempt) handleInput(received input) (isOver bool) {
	index := slices.Index(a.connections, received.connection)
	if index < 0 {
		if received.Type != wire.Receipt {
			return false
		}
		a.connections = append(a.connections, received.connection)
		a.record.JoinCount++
	}
	switch received.Type {
	case 0:
		// The remaining connections repeat what the closed one may have lost.
		a.connections, a.sentOffset = slices.Delete(a.connections, index, index+1), a.ackedOffset
		return len(a.connections) == 0 || a.record.ResumedAt == 0 || a.record.EndSentAt != 0 || a.live != nil
	case wire.Resume:
		a.record.ResumedAt, a.record.Epoch, a.record.ResumeOffset = received.At, received.Epoch, received.CommittedOffset
		a.recordAck(received.At, received.CommittedOffset)
		if received.LiveFirst {
			a.live = &liveSender{}
		}
		return !a.updateSession(received.ResumeToken)
	case wire.Session:
		a.updateSession(received.ResumeToken)
	case wire.Ack, wire.Receipt, wire.LiveStatus:
		a.recordLiveRanges(received.Ranges)
		if received.Type == wire.Receipt && a.isDivided() {
			received.CommittedOffset = min(received.CommittedOffset, a.live.dividedAt)
		}
		if a.record.ResumedAt != 0 && received.CommittedOffset > a.ackedOffset {
			a.recordAck(received.At, received.CommittedOffset)
			a.updateSession("")
		}
	case wire.Ended:
		a.record.EndedAt, a.record.EndOffset = received.At, received.EndOffset
		a.recordAck(received.At, received.EndOffset)
		return true
	case wire.Refuse:
		a.record.RefusedAt, a.record.Failure = max(received.At, a.record.HelloAt), received.Failure
		return true
	case wire.Advice:
		a.advice.Store(&received.Arrival)
		a.shouldMove.CompareAndSwap(false, received.Stalled)
	case wire.Drain:
		a.shouldMove.Store(a.drawChance(2))
	}
	return false
}

func (a *attempt) recordAck(at history.Time, offset int64) {
	a.record.Acks = append(a.record.Acks, history.Ack{At: at, Offset: offset})
	a.ackedOffset, a.sentOffset = offset, max(a.sentOffset, offset)
}

// updateSession returns whether the session knows its start offset.
func (a *attempt) updateSession(resumeToken string) bool {
	s := a.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latestAttempt != a.hello.number || a.record.ResumedAt == 0 {
		return s.hasResumed
	}
	if !s.hasResumed {
		s.hasResumed, s.endOffset = true, a.ackedOffset
	}
	if resumeToken != "" {
		s.resumeToken = resumeToken
	}
	s.ackedOffset = max(s.ackedOffset, a.ackedOffset)
	return true
}

func (a *attempt) sendPendingChunks() {
	s := a.session
	s.mutex.Lock()
	chunks, endOffset, isInputOver := s.record.Chunks, s.endOffset, s.isInputOver
	s.mutex.Unlock()
	isLogWaiting := a.sendLiveChunks(chunks, isInputOver)
	if isLogWaiting {
		return
	}
	unacked := chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].Offset >= a.ackedOffset }):]
	for _, chunk := range unacked[:min(len(unacked), maxUnackedChunks)] {
		if chunk.Offset >= a.sentOffset && chunk.Offset-a.ackedOffset < maxUnackedBytes {
			a.sendChunk(chunk, chunks[0])
			a.sentOffset = chunk.Offset + chunk.Length
		}
	}
	if isInputOver && a.sentOffset >= endOffset && a.record.ResumedAt != 0 && a.record.EndSentAt == 0 {
		a.record.EndSentAt = a.History.Now()
		if a.isDivided() {
			endOffset = a.live.nextOffset
		}
		if a.record.Subprotocol == wire.Version2 {
			a.pickConnection().Send(wire.EncodeJSON(wire.EndAt, wire.Fields{"end_offset": endOffset}))
		} else {
			a.pickConnection().Send([]byte{wire.End})
		}
	}
}

// convertToClock returns the positive write clock of a time of the history.
func convertToClock(at history.Time) int64 { return at.Milliseconds() + 1 }

func (a *attempt) sendChunk(chunk, firstChunk history.SourceChunk) {
	if a.isDivided() {
		a.sendBacklogChunk(chunk, firstChunk)
		return
	}
	a.sendFrames(a.buildChunk(chunk, firstChunk))
}

func (a *attempt) buildChunk(chunk, firstChunk history.SourceChunk) (wire.ChunkHeader, []byte) {
	payload := history.GenerateContent(a.session.record.ContentSeed, chunk.Offset-firstChunk.Offset, chunk.Length)
	header := wire.ChunkHeader{
		Offset: chunk.Offset, Epoch: convertToClock(chunk.CreatedAt), Timestamp: int64(time.Second + chunk.CreatedAt - firstChunk.CreatedAt),
		Length: uint32(chunk.Length), Checksum: history.ComputeChecksum(payload), Attempt: a.hello.number,
	}
	if chunk.IsKeyframe {
		header.Flags = wire.FlagKeyframe
	}
	return header, payload
}

// sendFrames sends a whole chunk, or pieces in random order and with duplicates.
func (a *attempt) sendFrames(header wire.ChunkHeader, payload []byte) {
	if a.record.Subprotocol == wire.Version1 || a.drawChance(3) {
		a.pickConnection().Send(wire.EncodeChunk(header, payload))
		return
	}
	var pieces [][]byte
	for start := 0; start < len(payload); {
		end := min(len(payload), start+wire.BlockBytes*(1+a.random.IntN(8)))
		pieces = append(pieces, wire.EncodePiece(header, payload, start, end))
		start = end
	}
	if a.drawChance(10) {
		pieces = append(pieces, pieces[0])
	}
	for _, index := range a.random.Perm(len(pieces)) {
		a.pickConnection().Send(pieces[index])
	}
}

func (a *attempt) pickConnection() *wire.Connection {
	return a.connections[a.random.IntN(len(a.connections))]
}
