package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

type faultKind struct {
	name      string
	inject    func(*fault)
	losesData bool
}

var faultKinds = []faultKind{
	{"kill", (*fault).killTargets, false},
	{"terminate", (*fault).terminateTargets, false},
	{"pause", (*fault).pauseTargets, false},
	{"partition_from_peers", (*fault).partitionFromPeers, false},
	{"partition_from_all", (*fault).partitionFromAll, false},
	{"partition_one_way", (*fault).partitionOneWay, false},
	{"partition_partial", (*fault).partitionPartially, false},
	{"packet_loss", (*fault).losePackets, false},
	{"slow_disk", (*fault).slowDisks, false},
	{"empty_disk", (*fault).eraseDisks, true},
	{"old_disk", (*fault).rollBackDisks, true},
}

// Schedule draws faults within the fault model of docs/guarantees.md.
type Schedule struct {
	cluster *Cluster
	random  *rand.Rand
	// lossNodes, which are in one site, may lose their data at any time. Only can-erase selects others.
	lossNodes []*Node
	// pendingKinds is the rest of a permutation, so that a short run has many kinds.
	pendingKinds []int
}

// NewSchedule returns the schedule of seed.
func (c *Cluster) NewSchedule(seed uint64) *Schedule {
	s := &Schedule{cluster: c, random: rand.New(rand.NewPCG(seed, 1))}
	s.lossNodes = s.pickSite()
	return s
}

func (s *Schedule) pickNode() *Node { return s.cluster.Nodes[s.random.IntN(len(s.cluster.Nodes))] }

func (s *Schedule) pickGroup(getKey func(*Node) string) []*Node {
	key := getKey(s.pickNode())
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node *Node) bool { return getKey(node) != key })
}

func (s *Schedule) pickSite() []*Node {
	return s.pickGroup(func(node *Node) string { return node.site })
}

func (s *Schedule) pickTargets(kind faultKind) []*Node {
	switch draw := s.random.IntN(10); {
	case kind.losesData:
		return s.lossNodes
	case draw < 3:
		return []*Node{s.pickNode()}
	case draw < 7:
		return s.pickSite()
	case draw == 9 && slices.Contains([]string{"kill", "pause", "slow_disk"}, kind.name):
		return s.cluster.Nodes
	default:
		return s.pickGroup(func(node *Node) string { return node.region })
	}
}

// InjectFaults injects faults until ctx ends, and returns once every node is ready.
func (s *Schedule) InjectFaults(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(s.random.IntN(5000)) * time.Millisecond)
		switch draw := s.random.IntN(12); draw {
		case 0:
			s.cluster.injectFault("site_outage", s.pickSite(), s.random.Uint64(), (*fault).restartDuringOutage)
		case 1:
			s.eraseTwoDisks()
		default:
			s.injectConcurrentFaults(1 + draw%3)
		}
		s.waitUntilReady()
	}
}

func (s *Schedule) waitUntilReady() {
	for _, node := range s.cluster.Nodes {
		node.waitUntilReady()
	}
}

// injectConcurrentFaults injects up to faultCount overlapping faults, on different nodes.
func (s *Schedule) injectConcurrentFaults(faultCount int) {
	var group sync.WaitGroup
	var busyNodes []*Node
	for range faultCount {
		if len(s.pendingKinds) == 0 {
			s.pendingKinds = s.random.Perm(len(faultKinds))
		}
		kind := faultKinds[s.pendingKinds[0]]
		targets, seed := s.pickTargets(kind), s.random.Uint64()
		if slices.ContainsFunc(targets, func(node *Node) bool { return slices.Contains(busyNodes, node) }) {
			continue
		}
		s.pendingKinds, busyNodes = s.pendingKinds[1:], append(busyNodes, targets...)
		group.Go(func() { s.cluster.injectFault(kind.name, targets, seed, kind.inject) })
		time.Sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
	}
	group.Wait()
}

// eraseTwoDisks asks can-erase while repair is in progress, when a wrong answer would lose data.
func (s *Schedule) eraseTwoDisks() {
	s.cluster.injectFault("empty_disk", s.lossNodes, s.random.Uint64(), (*fault).eraseDisks)
	s.cluster.injectFault("can_erase", []*Node{s.pickNode()}, s.random.Uint64(), func(f *fault) {
		isErased := f.eraseIfAllowed()
		if isErased {
			s.lossNodes = f.targets
		}
	})
}

// RunWithoutSite calls audit with the remaining nodes while the site that may lose data is down.
func (s *Schedule) RunWithoutSite(audit func(remaining []*Node)) {
	s.cluster.injectFault("audit_outage", s.lossNodes, 0, func(f *fault) {
		f.applyToTargets((*Node).kill)
		audit(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *Node) bool { return f.isTarget(node.index) }))
		f.applyToTargets((*Node).start)
	})
}
