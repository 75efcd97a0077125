// Package polling reads many sockets at one instant per interval, on one thread.
//
// Go's network poller wakes two threads whenever a packet reaches an idle connection. A chunk waits
// for the next media flush anyway, so reading it just before that flush saves those wake-ups, and
// it still waits at most one interval. See journal/cpu.md.
//
// Invariants:
//   - A socket is registered with Go's poller or with this package's, never with both.
//   - The reader of a polled connection is a coroutine, which at most one goroutine runs at a time.
//   - A reader that blocks delays the others by one interval, and for slowReaderPenalty after that
//     by at most inlineTimeout.
package polling

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/node/pacing"
)

const (
	// inlineTimeout is how long a batch runs its readers in turn, which is enough for about 2 MB. It
	// gives each remaining one a goroutine, and waits as long again for those.
	inlineTimeout = 2 * time.Millisecond
	// A reader that has run for slowReaderDuration gets a goroutine during slowReaderPenalty.
	slowReaderDuration = 5 * time.Millisecond
	slowReaderPenalty  = 5 * time.Second
)

// poller runs the readers of its connections in batches. It has a goroutine or timer, and
// descriptors, only while it has a connection.
type poller struct {
	runBatch func(runReaders func())

	mutex   sync.Mutex
	pacer   pacing.Pacer
	sockets *socketSet
	readers map[rawSocket]*reader
}

// reader is the coroutine that reads one connection.
type reader struct {
	// resume runs it until it has consumed all input, and reports whether it expects more.
	resume func() (struct{}, bool)
	// isRunning stays set once the reader has returned. Whoever sets it owns slowUntil.
	isRunning atomic.Bool
	slowUntil time.Time
}

// run resumes a reader whose isRunning the caller has set.
func (r *reader) run() {
	startTime := time.Now()
	_, isSuspended := r.resume()
	if time.Since(startTime) >= slowReaderDuration {
		r.slowUntil = time.Now().Add(slowReaderPenalty)
	}
	r.isRunning.Store(!isSuspended)
}

// WrapListener returns a listener whose connections support RunReader; inner must listen on TCP.
// Each batch of their readers is passed to runBatch, as often as pacer allows. Calls overlap only
// if a batch lasts longer than the interval.
func WrapListener(inner net.Listener, pacer pacing.Pacer, runBatch func(runReaders func())) net.Listener {
	return listener{inner, &poller{pacer: pacer, runBatch: runBatch, readers: map[rawSocket]*reader{}}}
}

type listener struct {
	net.Listener
	poller *poller
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{poller: l.poller, socket: accepted.(*net.TCPConn)}, nil
}

func (p *poller) addReader(socket rawSocket, added *reader) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		if p.sockets, err = newSocketSet(); err != nil {
			return err
		}
		go p.pollSockets(p.sockets, false)
	}
	if err = p.sockets.addSocket(socket); err == nil {
		p.readers[socket] = added
	}
	return err
}

func (p *poller) removeReader(socket rawSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets.removeSocket(socket)
	if delete(p.readers, socket); len(p.readers) == 0 {
		p.sockets.Close()
		p.sockets = nil
	}
}

// pollSockets waits for input and runs one batch. It first schedules the next call, which does not
// depend on this one returning. isBehind says that the previous batch has not finished.
func (p *poller) pollSockets(sockets *socketSet, isBehind bool) {
	readable, err := sockets.listReadable(!isBehind)
	if err != nil && !isBehind {
		return // The last reader has left.
	}
	var hasFinished atomic.Bool
	defer hasFinished.Store(true)
	batch, interval := p.startBatch(readable)
	time.AfterFunc(interval, func() { p.pollSockets(sockets, !hasFinished.Load()) })
	p.runBatch(func() { runReaders(batch, isBehind) })
}

func (p *poller) startBatch(sockets []rawSocket) (batch []*reader, interval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch = make([]*reader, 0, len(sockets))
	for _, socket := range sockets {
		if ready := p.readers[socket]; ready != nil {
			batch = append(batch, ready)
		}
	}
	now := time.Now()
	p.pacer.StartBatch(now)
	// The socket of a blocked reader stays readable, so an interval of 0 would spin.
	return batch, max(p.pacer.GetDelay(now), time.Millisecond)
}

func runReaders(batch []*reader, isBehind bool) {
	startTime, goroutineCount, finished := time.Now(), 0, make(chan struct{}, len(batch))
	for _, next := range batch {
		switch now := time.Now(); {
		case !next.isRunning.CompareAndSwap(false, true):
		case isBehind || now.Before(next.slowUntil) || now.Sub(startTime) >= inlineTimeout:
			goroutineCount++
			go func() {
				next.run()
				finished <- struct{}{}
			}()
		default:
			next.run()
		}
	}
	for timeout := time.After(inlineTimeout); goroutineCount > 0; goroutineCount-- {
		select {
		case <-finished:
		case <-timeout:
			return
		}
	}
}
