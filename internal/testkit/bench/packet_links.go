package bench

import (
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/workload"
)

var blockedPath = packetnet.Path{LossRate: 1}

// packetLinks applies the links, drops and network faults of a plan to packets. Each node has a
// host, and all clients share one.
type packetLinks struct {
	*packetnet.Network
	plan       *workload.Plan
	nodeHosts  map[topology.NodeID]localcluster.Host
	clientHost *packetnet.Host
	lag        load.LagRecorder
	// clock is nil before the run, when no fault applies.
	clock atomic.Pointer[workload.Clock]

	// roundTrips is indexed by the names of a node or home site, and then by node index.
	roundTrips map[string][]time.Duration
	// accessLinks is indexed by client index, and then by interface index.
	accessLinks map[int][]*accessLink
	// slowLinks maps a *workload.NodeFault to its *packetnet.Bottleneck.
	slowLinks sync.Map
}

type accessLink struct {
	link.Source
	workload.Interface
	roundTrips       []time.Duration
	uplink, downlink *packetnet.Bottleneck
}

func getNodeAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)})
}

func parseNodeAddress(address netip.Addr) (index int) {
	octets := address.As4()
	return int(octets[2])<<8 | int(octets[3])
}

// newPacketLinks returns links without hosts. The caller must call Close.
func newPacketLinks(plan *workload.Plan) *packetLinks {
	p := &packetLinks{plan: plan, roundTrips: map[string][]time.Duration{}, accessLinks: map[int][]*accessLink{}}
	p.Network = packetnet.New(packetnet.Config{FindPath: p.findPath, RecordLag: p.lag.RecordLag})
	for _, node := range plan.Nodes {
		for _, site := range plan.Sites {
			p.roundTrips[site.Name] = append(p.roundTrips[site.Name], plan.GetRoundTrip(site.GetLocation(), node))
		}
		for _, other := range plan.Nodes {
			p.roundTrips[string(other.ID)] = append(p.roundTrips[string(other.ID)], plan.GetRoundTrip(other, node))
		}
	}
	for _, stream := range plan.Streams {
		p.addAccessLinks(stream.Client, stream.Group.ClientGroup, link.Source{Drops: stream.Drops, DropMode: stream.Group.DropMode})
		for _, reader := range stream.Readers {
			p.addAccessLinks(reader.Client, reader.Group.ClientGroup, link.Source{})
		}
	}
	return p
}

func (p *packetLinks) addAccessLinks(client workload.Client, group workload.ClientGroup, source link.Source) {
	for index, described := range group.ListInterfaces() {
		source.ClientIndex, source.InterfaceIndex = client.Index, index
		p.accessLinks[client.Index] = append(p.accessLinks[client.Index], &accessLink{
			Source: source, Interface: described, roundTrips: p.roundTrips[client.Home.Name],
			uplink:   newBottleneck(described.BandwidthKbps, described.GetQueueDelay()),
			downlink: newBottleneck(described.BandwidthKbps, described.GetQueueDelay()),
		})
	}
}

func newBottleneck(bandwidthKbps float64, maxQueueDelay time.Duration) *packetnet.Bottleneck {
	if bandwidthKbps == 0 {
		return nil
	}
	return &packetnet.Bottleneck{BitsPerSecond: 1000 * bandwidthKbps, MaxQueueDelay: maxQueueDelay}
}

func (p *packetLinks) createHosts() (err error) {
	settings := p.plan.Packets
	addHost := func(addresses netip.Prefix, queueCount int, isLocked bool) (*packetnet.Host, error) {
		return p.AddHost(packetnet.HostConfig{
			Interfaces:        []packetnet.Interface{{Name: "eth0", Addresses: addresses, QueueCount: queueCount}},
			CongestionControl: settings.CongestionControl, LocksCongestionControl: isLocked,
		})
	}
	p.nodeHosts = map[topology.NodeID]localcluster.Host{}
	for index, node := range p.plan.Nodes {
		host, err := addHost(netip.PrefixFrom(getNodeAddress(index), 32), 1, !settings.AllowsBBR)
		if err != nil {
			return err
		}
		p.nodeHosts[node.ID] = localcluster.Host{Host: host, Address: getNodeAddress(index).String()}
	}
	p.clientHost, err = addHost(link.ClientAddresses, min(8, runtime.GOMAXPROCS(0)), true)
	return err
}

func (p *packetLinks) findPath(source, destination netip.Addr) packetnet.Path {
	now := time.Duration(-1)
	if clock := p.clock.Load(); clock != nil {
		now = clock.Now()
	}
	switch {
	case link.ClientAddresses.Contains(source):
		return p.findClientPath(source, parseNodeAddress(destination), true, now)
	case link.ClientAddresses.Contains(destination):
		return p.findClientPath(destination, parseNodeAddress(source), false, now)
	default:
		return p.findNodePath(p.plan.Nodes[parseNodeAddress(source)], parseNodeAddress(destination), now)
	}
}

func (p *packetLinks) findNodePath(sender topology.Node, receiverIndex int, now time.Duration) packetnet.Path {
	receiver := p.plan.Nodes[receiverIndex]
	if p.plan.NodeFaults.IsBlocked(sender, receiver, now) {
		return blockedPath
	}
	path := packetnet.Path{Delay: p.roundTrips[string(sender.ID)][receiverIndex] / 2}
	if sender.Site != receiver.Site {
		path.LossRate = p.plan.Packets.LossPercent / 100
	}
	for index := range p.plan.NodeFaults[receiver.ID] {
		if fault := &p.plan.NodeFaults[receiver.ID][index]; fault.Type == workload.FaultSlowLink && fault.Contains(now) {
			bottleneck, _ := p.slowLinks.LoadOrStore(fault, newBottleneck(fault.BandwidthKbps, p.plan.Packets.Queue.Duration))
			path.Bottleneck = bottleneck.(*packetnet.Bottleneck)
		}
	}
	return path
}

func (p *packetLinks) findClientPath(address netip.Addr, nodeIndex int, isUplink bool, now time.Duration) packetnet.Path {
	if address == link.ClientAddresses.Addr() {
		return packetnet.Path{}
	}
	clientIndex, interfaceIndex := link.ParseClientAddress(address)
	access := p.accessLinks[clientIndex][interfaceIndex]
	// In reset mode, the client's sockets send nothing during a drop but their resets.
	isDropped := access.DropMode != workload.DropReset && (access.Drops.Contains(now) || address != access.GetAddress(now))
	isPartitioned := p.plan.NodeFaults.HasFault(p.plan.Nodes[nodeIndex].ID, now, func(f workload.Fault) bool { return f.BlocksClients() && (!isUplink || !f.OneWay) })
	if isDropped || isPartitioned || access.IsDown(now) {
		return blockedPath
	}
	path := packetnet.Path{Delay: (access.AccessRoundTrip.Duration + access.roundTrips[nodeIndex]) / 2, LossRate: access.LossPercent / 100, Bottleneck: access.downlink}
	if isUplink {
		path.Bottleneck = access.uplink
	}
	return path
}
