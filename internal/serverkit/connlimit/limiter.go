// Package connlimit bounds the descriptors and the CPU that inbound connections use.
//
// A connection is active while it serves a request with a valid token, and otherwise idle. Anyone
// can open idle connections, so refusing new ones at a limit would lock out every client. The one
// that has been idle for longest is closed instead.
//
// Invariants:
//   - This package closes an active connection only for a reader whose tenant has at least two fewer than its own.
//   - Active and idle connections together use at most 3/4 of the descriptor limit.
package connlimit

import (
	"container/list"
	"io"
	"net/netip"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultMaxConnections gives each of 5,000 streams 16 connections, and 4 as a standby.
	DefaultMaxConnections = 100_000
	// maxIdleConnections lets the 8,000 encoders of a failed region connect to one node at once.
	maxIdleConnections = 8192
	// maxIdleQUICConnections bounds the receive windows, of 1 MB each, that clients without a token can fill.
	// An encoder's token comes with the end of its handshake.
	maxIdleQUICConnections = 64
	// maxIdleStreams bounds the HTTP/2 requests without a token, of up to 64 KiB each. They are cheap to open, so they displace no connection.
	maxIdleStreams = 1024
	// handshakeCPUShare allows about 500 handshakes per second and CPU.
	handshakeCPUShare = 0.25
)

// Values of the label "reason".
const (
	reasonIdleLimit          = "idle_limit"
	reasonMaxConnections     = "max_connections"
	reasonHandshakeTimeout   = "handshake_timeout"
	reasonHandshakeAbandoned = "handshake_abandoned"
)

// Priority decides at which load a request is refused.
type Priority int

const (
	// PriorityLow is for readers. They leave a quarter of the limit to PriorityHigh.
	PriorityLow Priority = iota
	// PriorityHigh is for publishers and administrators.
	PriorityHigh
)

// Limiter counts the connections of all listeners of a node. It is safe for concurrent use.
type Limiter struct {
	maxActiveCount int
	handshakes     *budget.Budget
	drops          *prometheus.CounterVec

	idle, idleQUIC, idleStreams idleList
	idleInputs                  idleInputList
	handshakeRanks              sourceRanks

	mutex       sync.Mutex
	activeCount int
	readers     readerTable
}

// idleList holds an io.Closer for each idle connection, oldest first. The limiter's mutex guards it.
type idleList struct {
	list.List
	maxCount int
}

// New returns a limiter for maxConnections active connections, or fewer if descriptorLimit requires
// it. registerer may be nil.
func New(maxConnections, descriptorLimit int, registerer prometheus.Registerer) *Limiter {
	factory := promauto.With(registerer)
	l := &Limiter{
		maxActiveCount: min(maxConnections, descriptorLimit/2),
		idle:           idleList{maxCount: min(maxIdleConnections, descriptorLimit/4)},
		idleQUIC:       idleList{maxCount: maxIdleQUICConnections},
		idleStreams:    idleList{maxCount: maxIdleStreams},
		handshakes:     budget.NewCPUShare("TLS handshakes", handshakeCPUShare),
		readers:        readerTable{tenants: map[string]*tenantReaders{}},
		handshakeRanks: sourceRanks{sources: map[netip.Prefix]*queuedSource{}},
		drops: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "baton_connections_dropped_total", Help: "Inbound connections that a limit closed or refused, by reason.",
		}, []string{"reason"}),
	}
	for _, reason := range []string{reasonIdleLimit, reasonMaxConnections, reasonHandshakeTimeout, reasonHandshakeAbandoned} {
		l.drops.WithLabelValues(reason) // A series that starts at 0 shows its first increase.
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "baton_connections_active", Help: "Connections that serve a request with a valid token.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return float64(l.activeCount)
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "baton_connections_limit", Help: "The lower of max_connections and half of the descriptor limit.",
	}).Set(float64(l.maxActiveCount))
	return l
}

// TrackIdle counts conn as idle, and may close it, until untrack is called. A nil Limiter has no limit.
func (l *Limiter) TrackIdle(conn io.Closer) (untrack func()) {
	if l == nil {
		return func() {}
	}
	return l.trackIdle(&l.idle, conn)
}

func (l *Limiter) trackIdle(idle *idleList, conn io.Closer) (untrack func()) {
	var evicted io.Closer
	l.mutex.Lock()
	element := idle.PushBack(conn)
	if idle.Len() > idle.maxCount {
		evicted = idle.Remove(idle.Front()).(io.Closer)
	}
	l.mutex.Unlock()
	if evicted != nil {
		l.drops.WithLabelValues(reasonIdleLimit).Inc()
		evicted.Close()
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		idle.Remove(element) // It ignores an element that was removed before.
	}
}

// addActive counts socket, for owner if priority is PriorityLow, until untrack is called.
func (l *Limiter) addActive(socket io.Closer, priority Priority, owner Reader) (untrack func(), err error) {
	var preempted *activeReader
	defer func() {
		if preempted != nil {
			preempted.socket.Close()
		}
	}()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := l.maxActiveCount
	if priority == PriorityLow {
		limit -= limit / 4
	}
	if l.activeCount >= limit {
		l.drops.WithLabelValues(reasonMaxConnections).Inc()
		if owner.CanPreempt {
			preempted = l.readers.findPreemptibleReader(owner.Tenant)
		}
		if preempted == nil {
			return nil, protocol.Errorf(protocol.CodeOverloaded, "the node has %d active connections; max_connections and its descriptor limit allow %d for this request", l.activeCount, limit)
		}
		l.readers.removeReader(preempted)
		l.activeCount--
	}
	l.activeCount++
	if priority != PriorityLow {
		return l.removeActive, nil
	}
	reader := l.readers.addReader(owner.Tenant, socket)
	return func() { l.removeReader(reader) }, nil
}

// removeReader ignores a preempted reader.
func (l *Limiter) removeReader(reader *activeReader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if reader.element != nil {
		l.readers.removeReader(reader)
		l.activeCount--
	}
}

func (l *Limiter) removeActive() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCount--
}
