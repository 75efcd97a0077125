// Package loadmodel runs the engine and the clients' handoff decisions on machines with limited CPUs, links
// and disks, in virtual time. Its figures are exact, so tests can limit delays and counts of work.
// It checks no safety rule; package sim does. See journal/load-model.md.
package loadmodel

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// StreamRate is 6 Mbps in bytes per second.
const StreamRate = 750_000

// Regions are those of the reference storm.
var Regions = []string{"west", "central", "south", "north", "east"}

var regionRoundTripsMs = [][]time.Duration{
	{20, 80, 80, 100, 120}, {80, 20, 100, 40, 100}, {80, 100, 20, 110, 90}, {100, 40, 110, 20, 60}, {120, 100, 90, 60, 20},
}

// Machine holds the capacities of a node. Those of links and the disk are in streams of 6 Mbps. 0 is no limit.
type Machine struct {
	Cores, Send, Receive, Disk float64
}

// Scale returns the machine with factor times each capacity.
func (m Machine) Scale(factor float64) Machine {
	return Machine{factor * m.Cores, factor * m.Send, factor * m.Receive, factor * m.Disk}
}

// Config describes a Cluster.
type Config struct {
	Seed uint64
	// RegionCount is at most len(Regions).
	RegionCount int
	// SiteSizes has the node count of each site of a region.
	SiteSizes []int
	// AccessRoundTrip is added between a client and any node.
	AccessRoundTrip time.Duration
	Machine         Machine
}

// Cluster is a world with an engine on each node, and its clients.
type Cluster struct {
	*world.World
	Publishers Group

	config  Config
	engines map[*world.Node]*engine.Engine
	// appendedBytes counts the payloads that were sent to other nodes, and ackedBytes those that clients saw acked.
	appendedBytes, ackedBytes int
	ackDelays                 []time.Duration
}

// StartCluster returns a cluster whose nodes know each other.
func StartCluster(config Config) *Cluster {
	var nodes []topology.Node
	for _, region := range Regions[:config.RegionCount] {
		for siteIndex, size := range config.SiteSizes {
			for index := range size {
				site := fmt.Sprint(region, siteIndex+1)
				id := fmt.Sprint(site, "/", index+1)
				nodes = append(nodes, topology.Node{ID: topology.NodeID(id), Site: site, Region: region, ClientURL: id})
			}
		}
	}
	c := &Cluster{config: config, engines: map[*world.Node]*engine.Engine{}}
	c.World = world.NewStopped(world.Config{Seed: config.Seed, Map: topology.NewMap(nodes, 32), OnStart: c.startEngine})
	c.Network.HasConnections, c.Network.Filter = true, c.countAppend
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.Network.SetLatency(from.ID, to.ID, c.getLatency(from, to))
		}
		from.Start()
	}
	c.RunFor(5 * time.Second)
	c.SetMachine(config.Machine, c.Nodes...)
	return c
}

func (c *Cluster) startEngine(node *world.Node) {
	started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
	if err != nil {
		panic(fmt.Sprintf("start node %s: %v", node.ID, err))
	}
	c.engines[node] = started
}

// SetMachine changes the capacities of nodes.
func (c *Cluster) SetMachine(machine Machine, nodes ...*world.Node) {
	for _, node := range nodes {
		node.CPU.Cores = machine.Cores
		node.SendBandwidth.BytesPerSecond, node.ReceiveBandwidth.BytesPerSecond = int(machine.Send*StreamRate), int(machine.Receive*StreamRate)
		node.Disk.WriteBandwidth.BytesPerSecond = int(machine.Disk * StreamRate)
	}
}

// ShareDisk puts nodes on one new device, whose reads and writes together carry streamCount streams of 6 Mbps. 0 is no limit.
func (c *Cluster) ShareDisk(streamCount float64, nodes ...*world.Node) {
	device := &world.Bandwidth{BytesPerSecond: int(streamCount * StreamRate)}
	for _, node := range nodes {
		node.Disk.Device = device
	}
}

// SlowRandomNodes gives a third of the usual capacity to count random nodes.
func (c *Cluster) SlowRandomNodes(count int) {
	for _, index := range c.Random.Perm(len(c.Nodes))[:count] {
		c.SetMachine(c.config.Machine.Scale(1.0/3), c.Nodes[index])
	}
}

// SetSyncLatency applies to chunks and registers.
func (c *Cluster) SetSyncLatency(latency time.Duration, nodes ...*world.Node) {
	for _, node := range nodes {
		node.Disk.ChunkSyncLatency, node.Disk.RegisterSyncLatency = latency, latency
	}
}

// ListNodes returns the nodes of the named regions.
func (c *Cluster) ListNodes(regions ...string) []*world.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *world.Node) bool { return !slices.Contains(regions, node.Region) })
}

func (c *Cluster) getLatency(a, b *world.Node) time.Duration {
	if a.Site == b.Site {
		return 250 * time.Microsecond
	}
	return regionRoundTripsMs[slices.Index(Regions, a.Region)][slices.Index(Regions, b.Region)] * time.Millisecond / 2
}

func (c *Cluster) countAppend(packet world.Packet) world.Action {
	if message, isAppend := packet.Message.(*segment.Append); isAppend {
		c.appendedBytes += message.CountPayloadBytes()
	}
	return world.Deliver
}
