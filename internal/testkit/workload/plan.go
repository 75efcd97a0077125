package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/synthetic"
)

// Plan is a workload with every random choice made. It is immutable.
type Plan struct {
	*Workload
	Nodes   []topology.Node
	Streams []*Stream
	// NodeFaults holds the scripted and the random faults.
	NodeFaults Schedule
	// FirstFaultTime is the start of the first fault of any type, or Forever.
	FirstFaultTime time.Duration
	// DisconnectTimes has the start of each drop that a disconnect fault causes.
	DisconnectTimes []time.Duration

	clientCount int
}

// Client holds what broadcasters and readers share.
type Client struct {
	// Index counts all broadcasters, and then all readers, from 0.
	Index      int
	GroupIndex int
	Home       Site
	Start      time.Duration
	// Seed is for the random choices that are made during the run.
	Seed uint64
}

// Stream is one broadcaster and the readers of its stream.
type Stream struct {
	Client
	Group *BroadcasterGroup
	// Encoder's StreamID counts streams from 1 in file order.
	Encoder    synthetic.Encoder
	ChunkCount int
	Drops      Intervals
	Readers    []Reader
}

// Reader is one reader.
type Reader struct {
	Client
	Group *ReaderGroup
}

// GetGenerationTime returns the scheduled time of a chunk.
func (s *Stream) GetGenerationTime(sequence int) time.Duration {
	return s.Start + s.Encoder.GetTimestamp(sequence)
}

// NewPlan makes the random choices of workload.
func NewPlan(workload *Workload) *Plan {
	// With one generator per section, editing one section leaves the choices of the others as they were.
	newRandom := func(section uint64) *rand.Rand { return rand.New(rand.NewPCG(uint64(workload.Seed), section)) }
	plan := &Plan{Workload: workload, Nodes: workload.ListNodes(), FirstFaultTime: Forever}
	plan.addStreams(newRandom(1))
	plan.addReaders(newRandom(2))
	plan.addFaults(slices.Concat(workload.Faults, workload.drawFaults(newRandom(3))), newRandom(4))
	return plan
}

// GetLastEventTime returns the earliest time for the audit: duration_s, or else the last start of a
// fault, end of a fault or late delivery during the drain.
func (p *Plan) GetLastEventTime() time.Duration {
	times := slices.Concat(p.NodeFaults.ListBoundaries(func(Fault) bool { return true }), p.DisconnectTimes)
	for _, stream := range p.Streams {
		for _, drop := range stream.Drops {
			if stream.Group.DropMode == DropDelay {
				times = append(times, drop.End+LateDeliveryDelay)
			}
		}
	}
	times = slices.DeleteFunc(times, func(at time.Duration) bool { return at > p.GetDrainEnd() })
	return slices.Max(append(times, p.Duration.Duration))
}

// Change is one membership change: all faults of type add, or of type remove, with the same start.
type Change struct {
	Type  FaultType
	At    time.Duration
	Nodes []topology.NodeID
}

// ListChanges returns the membership changes that start before the drain ends, in order.
func (p *Plan) ListChanges() (changes []Change) {
	for _, at := range p.NodeFaults.ListBoundaries(Fault.ChangesMembership) {
		for _, changeType := range []FaultType{FaultAdd, FaultRemove} {
			change := Change{Type: changeType, At: at}
			for _, node := range p.Nodes {
				if p.NodeFaults.HasFault(node.ID, at, func(f Fault) bool { return f.Type == changeType && f.At.Duration == at }) {
					change.Nodes = append(change.Nodes, node.ID)
				}
			}
			if len(change.Nodes) > 0 && at <= p.GetDrainEnd() {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

func (p *Plan) addStreams(random *rand.Rand) {
	for groupIndex := range p.Broadcasters {
		group := &p.Broadcasters[groupIndex]
		for _, client := range p.drawClients(groupIndex, group.ClientGroup, random) {
			encoder := synthetic.Encoder{Profile: group.GetProfile(), StreamID: uint32(len(p.Streams) + 1)}
			duration := min(group.StreamDuration.drawSample(random), p.Duration.Duration-client.Start)
			p.Streams = append(p.Streams, &Stream{
				Client: client, Group: group, Encoder: encoder,
				ChunkCount: encoder.CountChunks(duration), Drops: p.drawDrops(group, client.Start, random),
			})
		}
	}
}

func (p *Plan) drawDrops(group *BroadcasterGroup, upSince time.Duration, random *rand.Rand) Intervals {
	var drops Intervals
	for group.DropInterval.Duration > 0 {
		start := upSince + time.Duration(min(random.ExpFloat64()*float64(group.DropInterval.Duration), float64(Forever)))
		if start >= p.Duration.Duration {
			break
		}
		upSince = start + group.DropDuration.drawSample(random)
		drops = append(drops, Interval{start, upSince})
	}
	return drops
}

func (p *Plan) addReaders(random *rand.Rand) {
	for groupIndex := range p.Readers {
		group := &p.Readers[groupIndex]
		cumulativeWeights, totalWeight := make([]float64, len(p.Streams)), 0.0
		for index := range cumulativeWeights {
			totalWeight += math.Pow(float64(index+1), -group.ZipfExponent)
			cumulativeWeights[index] = totalWeight
		}
		for _, client := range p.drawClients(groupIndex, group.ClientGroup, random) {
			index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
			stream := p.Streams[index]
			client.Start = max(client.Start, stream.Start)
			stream.Readers = append(stream.Readers, Reader{client, group})
		}
	}
}

func (p *Plan) drawClients(groupIndex int, group ClientGroup, random *rand.Rand) []Client {
	var clients []Client
	for siteIndex, count := range splitCount(group, p.Sites) {
		for range count {
			clients = append(clients, Client{p.clientCount, groupIndex, p.Sites[siteIndex], group.Start.drawSample(random), random.Uint64()})
			p.clientCount++
		}
	}
	return clients
}

// splitCount returns the group's client count in each site, by the largest remainder method.
func splitCount(group ClientGroup, sites []Site) []int {
	weights, totalWeight := make([]float64, len(sites)), 0.0
	for index, site := range sites {
		weights[index] = 1
		if len(group.SiteWeights) > 0 {
			weights[index] = group.SiteWeights[site.Name]
		}
		totalWeight += weights[index]
	}
	counts, remainders, order := make([]int, len(sites)), make([]float64, len(sites)), make([]int, len(sites))
	unassignedCount := group.Count
	for index, weight := range weights {
		whole, remainder := math.Modf(weight / totalWeight * float64(group.Count))
		counts[index], remainders[index], order[index] = int(whole), remainder, index
		unassignedCount -= counts[index]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for rank := range unassignedCount {
		counts[order[rank%len(order)]]++
	}
	return counts
}

func (p *Plan) addFaults(faults []Fault, random *rand.Rand) {
	p.NodeFaults = Schedule{}
	for _, fault := range faults {
		p.FirstFaultTime = min(p.FirstFaultTime, fault.At.Duration)
		targets := slices.DeleteFunc(slices.Clone(p.Nodes), func(node topology.Node) bool { return !fault.Target.Matches(node) })
		if fault.Type == FaultDisconnect {
			p.addDisconnects(fault, targets, random)
			continue
		}
		for index, interval := range fault.drawIntervals(len(targets), random) {
			id := targets[index].ID
			p.NodeFaults[id] = append(p.NodeFaults[id], NodeFault{fault, interval})
		}
	}
}

func (p *Plan) addDisconnects(fault Fault, targets []topology.Node, random *rand.Rand) {
	isTargetSite := map[string]bool{}
	for _, node := range targets {
		isTargetSite[node.Site] = true
	}
	streams := slices.DeleteFunc(slices.Clone(p.Streams), func(stream *Stream) bool { return !isTargetSite[stream.Home.Name] })
	for index, interval := range fault.drawIntervals(len(streams), random) {
		streams[index].Drops = MergeIntervals(streams[index].Drops, []Interval{interval})
		p.DisconnectTimes = append(p.DisconnectTimes, interval.Start)
	}
}

// drawIntervals returns the fault's interval for each of count nodes or clients.
func (f Fault) drawIntervals(count int, random *rand.Rand) []Interval {
	intervals := make([]Interval, count)
	for index, rank := range random.Perm(count) {
		start := f.At.Duration + f.Spread.Duration/time.Duration(count)*time.Duration(rank)
		intervals[index] = Interval{start, start + f.Duration.Duration}
	}
	return intervals
}
