// Package clock provides a calendar time that no single clock controls. Whatever deletes state
// because of its age uses it in place of env.Scheduler.WallTime. The package does no I/O.
//
// Invariant: each bound is supported by most of the clocks that were read, and by those of at least
// two sites. No monotonic clock affects Earliest or Latest, or raises SteadyEarliest above Earliest.
package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// minSiteCount tolerates one wrong clock, and maxSiteCount two.
	minSiteCount, maxSiteCount = 2, 5
	// readTimeout is eight times the longest wide-area round trip.
	readTimeout = time.Second
)

// Bounds is the result of Service.ReadBounds.
type Bounds struct {
	// Earliest is not after the true time of the callback. Compare a deadline with it.
	Earliest time.Time
	// SteadyEarliest is Earliest without the forward steps that running nodes have seen in the last three days, even if
	// all clocks made them. What deletes state at a calendar time compares that with it.
	SteadyEarliest time.Time
	// Latest is not before the true time of the call. Record it as the time of an earlier event.
	Latest time.Time
	// estimate is the median of the replies that had one, or the zero value.
	estimate time.Time
	// excludesOutliers is set if neither bound is the lowest or the highest reading.
	excludesOutliers bool
	// lastPeerReading is the only reading besides this node's, unless excludesOutliers is set.
	lastPeerReading reading
}

type reading struct {
	node topology.NodeID
	time time.Time
}

type timeRequest struct{}

type timeReply struct {
	UnixMicroseconds int64 `cbor:"1,keyasint"`
	// EstimateMicroseconds is Estimator.GetTime, or 0 if no other clock has confirmed that.
	EstimateMicroseconds int64 `cbor:"2,keyasint,omitempty"`
	// SteadyMicroseconds is the time of the sender's steadyClock, or 0 before release 5.
	SteadyMicroseconds int64 `cbor:"3,keyasint,omitempty"`
}

func (*timeRequest) Route() env.Route { return env.Route{Kind: 168} }
func (*timeReply) Route() env.Route   { return env.Route{Kind: 169} }

// Service reads the clocks of other nodes, and answers their requests.
type Service struct {
	env   *env.Env
	peers *peers.Monitor
	// waiting holds the callers of the next round. The running one may have readings that precede them.
	waiting   []func(Bounds, error)
	isReading bool
	// estimator is nil until NewEstimator.
	estimator *Estimator
	// steady gets a reading with each request, and so with each round of estimator.
	steady steadyClock
}

// NewService registers the message handler.
func NewService(environment *env.Env, monitor *peers.Monitor) *Service {
	s := &Service{env: environment, peers: monitor}
	s.steady.addReading(environment.WallTime(), environment.Now())
	env.Serve(environment.Router, func(_ env.Sender, _ *timeRequest, respond func(*timeReply)) {
		wallTime := environment.WallTime()
		reply := &timeReply{UnixMicroseconds: wallTime.UnixMicro(), SteadyMicroseconds: s.steady.addReading(wallTime, environment.Now()).UnixMicro()}
		if s.estimator != nil && s.estimator.isConfirmed {
			reply.EstimateMicroseconds = s.estimator.GetTime().UnixMicro()
		}
		respond(reply)
	})
	return s
}

// ReadBounds reads one clock in each of several sites, and passes their lower and upper median to
// done. Concurrent calls share a round. The error has protocol.CodeNoQuorum.
func (s *Service) ReadBounds(done func(Bounds, error)) {
	s.waiting = append(s.waiting, done)
	if !s.isReading {
		s.isReading = true
		s.env.Post(s.startRound)
	}
}

func (s *Service) startRound() {
	callers, nodes := s.waiting, s.selectNodes()
	s.waiting = nil
	var readings, steadyReadings, estimates []int64
	var lastPeerReading reading
	pendingCount := len(nodes)
	for _, node := range nodes {
		env.Call(s.env.Router, node, &timeRequest{}, readTimeout, func(_ env.Sender, reply *timeReply, err error) {
			if err == nil {
				readings = append(readings, reply.UnixMicroseconds)
				steadyReadings = append(steadyReadings, cmp.Or(reply.SteadyMicroseconds, reply.UnixMicroseconds))
			}
			if err == nil && node != s.env.Self {
				lastPeerReading = reading{node, time.UnixMicro(reply.UnixMicroseconds)}
			}
			if err == nil && reply.EstimateMicroseconds != 0 {
				estimates = append(estimates, reply.EstimateMicroseconds)
			}
			pendingCount--
			if pendingCount == 0 {
				s.finishRound(callers, readings, steadyReadings, estimates, lastPeerReading)
			}
		})
	}
}

func (s *Service) finishRound(callers []func(Bounds, error), readings, steadyReadings, estimates []int64, lastPeerReading reading) {
	bounds, err := computeBounds(readings)
	steadyBounds, _ := computeBounds(steadyReadings) // It has the same error.
	bounds.SteadyEarliest, bounds.lastPeerReading = steadyBounds.Earliest, lastPeerReading
	slices.Sort(estimates)
	if len(estimates) > 0 {
		bounds.estimate = time.UnixMicro(estimates[len(estimates)/2])
	}
	for _, done := range callers {
		done(bounds, err)
	}
	s.isReading = len(s.waiting) > 0
	if s.isReading {
		s.startRound()
	}
}

// selectNodes returns this node and random reachable ones, all in distinct sites.
func (s *Service) selectNodes() []topology.NodeID {
	clusterMap := s.env.Topology.Map()
	self, _ := clusterMap.FindNode(s.env.Self)
	nodes, sites := []topology.NodeID{s.env.Self}, []string{self.Site}
	for _, index := range s.env.Random.Perm(len(clusterMap.Nodes)) {
		if node := clusterMap.Nodes[index]; len(nodes) < maxSiteCount && !slices.Contains(sites, node.Site) && s.peers.GetStatus(node.ID).IsReachable {
			nodes, sites = append(nodes, node.ID), append(sites, node.Site)
		}
	}
	return nodes
}

func computeBounds(readings []int64) (Bounds, error) {
	if len(readings) < minSiteCount {
		return Bounds{}, protocol.Errorf(protocol.CodeNoQuorum, "read the clocks of %d sites, expected at least %d", len(readings), minSiteCount)
	}
	slices.Sort(readings)
	// A reading is rounded down, so the upper bound adds its resolution.
	earliest, latest := readings[(len(readings)-1)/2], readings[len(readings)/2]+1
	return Bounds{Earliest: time.UnixMicro(earliest), Latest: time.UnixMicro(latest), excludesOutliers: len(readings) > minSiteCount}, nil
}
