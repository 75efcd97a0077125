// Package polling reads many sockets at one instant per interval, on one thread.
//
// Go's network poller wakes two threads whenever a packet reaches an idle connection. A chunk waits
// for the next media flush anyway, so reading it just before that flush saves those wake-ups and
// adds no delay. See journal/cpu.md.
//
// Invariants:
//   - A socket is registered with Go's poller or with this package's, never with both.
//   - The reader of a polled connection is a coroutine, which at most one goroutine runs at a time.
//   - A reader that blocks or computes delays the others by workerTimeout, and a batch by twice that.
package polling

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/pacing"
)

// workerTimeout is how long one goroutine runs the readers of a batch in turn, before each of the
// remaining ones gets its own. It is enough for about 2 MB.
const workerTimeout = 2 * time.Millisecond

// poller runs the readers of its connections in batches. It has a goroutine and a descriptor only
// while it has a connection.
type poller struct {
	runBatch func(runReaders func())
	// The polling goroutine owns pacer.
	pacer pacing.Pacer

	mutex   sync.Mutex
	sockets *socketSet
	readers map[rawSocket]*reader
}

// reader is the coroutine that reads one connection.
type reader struct {
	// resume runs it until it has consumed all input, and reports whether it expects more.
	resume    func() (struct{}, bool)
	isRunning atomic.Bool
}

// run resumes a reader whose isRunning the caller has set. That stays set once the reader has returned.
func (r *reader) run() {
	if _, isSuspended := r.resume(); isSuspended {
		r.isRunning.Store(false)
	}
}

// WrapListener returns a listener whose connections support RunReader; inner must listen on TCP.
// Each batch of their readers is passed to runBatch, as often as pacer allows.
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
		go p.pollSockets(p.sockets)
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
	delete(p.readers, socket)
}

func (p *poller) pollSockets(sockets *socketSet) {
	defer sockets.Close()
	for {
		time.Sleep(p.pacer.GetDelay(time.Now()))
		batch, hasReaders := p.claimReaders(sockets.waitForInput())
		if !hasReaders {
			return
		}
		if len(batch) > 0 {
			p.pacer.StartBatch(time.Now())
			p.runBatch(func() { runReaders(batch) })
		}
	}
}

// claimReaders marks the suspended readers of sockets as running, and returns them.
func (p *poller) claimReaders(sockets []rawSocket) (batch []*reader, hasReaders bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.readers) == 0 {
		p.sockets = nil
		return nil, false
	}
	for _, socket := range sockets {
		if ready := p.readers[socket]; ready != nil && ready.isRunning.CompareAndSwap(false, true) {
			batch = append(batch, ready)
		}
	}
	return batch, true
}

func runReaders(batch []*reader) {
	var startedCount, finishedCount atomic.Int64
	readerCount, finished := int64(len(batch)), make(chan struct{})
	runWorker := func() {
		for number := startedCount.Add(1); number <= readerCount; number = startedCount.Add(1) {
			batch[number-1].run()
			if finishedCount.Add(1) == readerCount {
				close(finished)
			}
		}
	}
	runWorkers := func(workerCount int64) (hasFinished bool) {
		for range workerCount {
			go runWorker()
		}
		select {
		case <-finished:
			return true
		case <-time.After(workerTimeout):
			return false
		}
	}
	if !runWorkers(1) {
		runWorkers(readerCount - startedCount.Load())
	}
}
