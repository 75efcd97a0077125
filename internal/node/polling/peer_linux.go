package polling

import (
	"cmp"
	"iter"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// polledLowWaterBytes is the SO_RCVLOWAT of a polled peer socket. That much input wakes the socket's own
	// goroutine before the tick, so a backlog is read in parallel, and the receive window stays open.
	polledLowWaterBytes = 1 << 20
	// Peer sockets are polled from startInputsPerTick until below stopInputsPerTick, as averages over windowTickCount.
	// With less input, the ticks would be more wake-ups than they save.
	startInputsPerTick, stopInputsPerTick = 2, 0.75
	windowTickCount                       = 20
)

// PeerSocket is a socket that ticks read while the node is busy. It stays in Go's poller, which
// SO_RCVLOWAT keeps from reporting it meanwhile.
type PeerSocket struct {
	poller *Poller
	conn   net.Conn
	raw    syscall.RawConn

	// The reader's mutex guards these fields.
	reader
	suspend    func(struct{}) bool
	tryRead    func(descriptor uintptr) (isDone bool)
	err        error
	isFinished bool

	// The poller's mutex guards these fields.
	isPolled, hasInput bool
	promptUntil        time.Time
}

// NewPeerSocket takes over the reads and the read deadline of conn, whose RawConn is raw.
func (p *Poller) NewPeerSocket(conn net.Conn, raw syscall.RawConn) *PeerSocket {
	return &PeerSocket{poller: p, conn: conn, raw: raw}
}

// RunReader calls read, which is the only caller of Read, and must not close the connection.
func (s *PeerSocket) RunReader(read func()) {
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		s.suspend = suspend
		read()
		s.isFinished = true
		_ = s.conn.SetReadDeadline(time.Now()) // It ends the wait below. It fails only after Close, which does too.
	})
	defer stop()
	s.resume = func() {
		shouldResume := !s.isFinished && (s.tryRead == nil || s.pollInput())
		if shouldResume {
			resume()
		}
	}
	err := s.raw.Read(func(uintptr) (isDone bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.resume()
		return s.isFinished
	})
	s.mutex.Lock()
	s.err = cmp.Or(err, net.ErrClosed)
	resume()
	s.mutex.Unlock()
	s.ReadPromptly(0)
}

// Read is like that of syscall.RawConn: it calls tryRead until that returns true, and waits for input in between.
func (s *PeerSocket) Read(tryRead func(descriptor uintptr) (isDone bool)) error {
	s.tryRead = tryRead
	isDone := s.callTryRead()
	if !isDone {
		s.suspend(struct{}{})
	}
	return s.err
}

func (s *PeerSocket) callTryRead() (isDone bool) {
	if s.err == nil {
		s.err = s.raw.Control(func(descriptor uintptr) { isDone = s.tryRead(descriptor) })
	}
	return isDone || s.err != nil
}

// pollInput reports whether the suspended call of Read can return.
func (s *PeerSocket) pollInput() bool {
	isDone := s.callTryRead()
	if !isDone {
		return false
	}
	p, now := s.poller, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers.advanceWindow(now, p.pacer.MinInterval, p.pacer.GetInterval(now))
	p.peers.recordInput(s, now)
	if s.isPolled {
		p.startTicks()
	}
	return true
}

// ReadPromptly makes the socket's input wait for no tick during duration. Any goroutine may call it.
func (s *PeerSocket) ReadPromptly(duration time.Duration) {
	s.poller.mutex.Lock()
	defer s.poller.mutex.Unlock()
	s.promptUntil = time.Now().Add(duration)
	s.poller.peers.removeSockets(func(polled *PeerSocket) bool { return polled == s })
}

// setPolled requires the poller's mutex. Lowering SO_RCVLOWAT reports pending input. A failure only costs wake-ups.
func (s *PeerSocket) setPolled(isPolled bool) {
	lowWaterBytes := 1
	if isPolled {
		lowWaterBytes = polledLowWaterBytes
	}
	s.isPolled = isPolled
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWaterBytes)
	})
}

// peerSet decides which peer sockets are polled: while the node is busy, those with input in the last window.
type peerSet struct {
	polled          []*PeerSocket
	isBusy          bool
	windowStartTime time.Time
	inputCount      int
}

func (set *peerSet) recordInput(socket *PeerSocket, now time.Time) {
	set.inputCount++
	socket.hasInput = true
	if set.isBusy && !socket.isPolled && now.After(socket.promptUntil) {
		socket.setPolled(true)
		set.polled = append(set.polled, socket)
	}
}

func (set *peerSet) listReaders() []*reader {
	readers := make([]*reader, len(set.polled))
	for index, socket := range set.polled {
		readers[index] = &socket.reader
	}
	return readers
}

// advanceWindow ends the polling if the interval is stretched. A chunk has then waited that long at its owner, and
// the owner would take a second such wait for a queue on the link.
func (set *peerSet) advanceWindow(now time.Time, minInterval, interval time.Duration) {
	tickCount := float64(now.Sub(set.windowStartTime)) / float64(minInterval)
	if tickCount < windowTickCount {
		return
	}
	inputsPerTick := float64(set.inputCount) / tickCount
	set.isBusy = interval == minInterval && (inputsPerTick >= startInputsPerTick || set.isBusy && inputsPerTick >= stopInputsPerTick)
	set.windowStartTime, set.inputCount = now, 0
	set.removeSockets(func(socket *PeerSocket) bool { return !set.isBusy || !socket.hasInput })
	for _, socket := range set.polled {
		socket.hasInput = false
	}
}

func (set *peerSet) removeSockets(isRemoved func(*PeerSocket) bool) {
	set.polled = slices.DeleteFunc(set.polled, func(socket *PeerSocket) bool {
		if isRemoved(socket) {
			socket.setPolled(false)
		}
		return !socket.isPolled
	})
}
