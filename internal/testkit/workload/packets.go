package workload

import (
	"fmt"
	"slices"
	"time"
)

// MaxInterfaceCount and MaxPacketClientCount follow from the addresses of a run on packets.
const (
	MaxInterfaceCount    = 4
	MaxPacketClientCount = 65_000
)

// Packets configures a run in which the kernel's TCP crosses emulated links.
type Packets struct {
	IsEnabled bool `yaml:"enabled"`
	// CongestionControl is the default of all hosts. Clients cannot select another one.
	CongestionControl string `yaml:"congestion_control"`
	// AllowsBBR lets nodes select another one.
	AllowsBBR bool `yaml:"allow_bbr"`
	// LossPercent applies in each direction between nodes of different sites.
	LossPercent float64 `yaml:"loss_percent"`
	// Queue is the buffer of a slow_link.
	Queue Milliseconds `yaml:"queue_ms"`
}

// Interface is one access link of a client.
type Interface struct {
	AccessRoundTrip Milliseconds `yaml:"access_rtt_ms"`
	BandwidthKbps   float64      `yaml:"bandwidth_kbps"`
	LossPercent     float64      `yaml:"loss_percent"`
	// Queue is the buffer in front of BandwidthKbps. 0 means defaultAccessQueue.
	Queue Milliseconds `yaml:"queue_ms"`
	// Outages are the times at which the link discards all packets. They are not downtime.
	Outages []Range `yaml:"outages_s"`
}

const defaultAccessQueue = 250 * time.Millisecond

var defaultPackets = Packets{CongestionControl: "cubic", AllowsBBR: true, Queue: Milliseconds{50 * time.Millisecond}}

// GetQueueDelay returns the longest time that a packet waits for the link.
func (i Interface) GetQueueDelay() time.Duration {
	if i.Queue.Duration == 0 {
		return defaultAccessQueue
	}
	return i.Queue.Duration
}

// IsDown reports whether at is in an outage.
func (i Interface) IsDown(at time.Duration) bool {
	return slices.ContainsFunc(i.Outages, func(outage Range) bool { return Interval{outage.Min, outage.Max}.Contains(at) })
}

// ListInterfaces returns the access links of each client of the group.
func (g ClientGroup) ListInterfaces() []Interface {
	if len(g.Interfaces) == 0 {
		return []Interface{g.Interface}
	}
	return g.Interfaces
}

// GetBitsPerSecond returns the bandwidth of all interfaces together, or 0 if one is unlimited.
func (g ClientGroup) GetBitsPerSecond() (total float64) {
	for _, link := range g.ListInterfaces() {
		if link.BandwidthKbps == 0 {
			return 0
		}
		total += 1000 * link.BandwidthKbps
	}
	return total
}

func (v *validator) checkPercent(field string, value float64) {
	v.check(value >= 0 && value <= 100, "%s is %g, expected 0 to 100", field, value)
}

func (v *validator) checkPackets(w *Workload, clientCount int) {
	checkEnum(v, "packets.congestion_control", w.Packets.CongestionControl, "cubic", "reno", "bbr")
	v.checkPercent("packets.loss_percent", w.Packets.LossPercent)
	v.check(v.hasPackets || w.Packets == defaultPackets, "packets has settings, which require packets.enabled or --packets")
	v.check(!v.hasPackets || !w.Archive, "archive is not available in a run on packets")
	v.check(!v.hasPackets || clientCount <= MaxPacketClientCount, "the workload has %d clients, expected at most %d in a run on packets", clientCount, MaxPacketClientCount)
}

func (v *validator) checkInterfaces(field string, group ClientGroup) {
	v.checkInterface(field, group.Interface)
	for index, link := range group.Interfaces {
		v.checkInterface(fmt.Sprintf("%s.interfaces[%d]", field, index), link)
	}
	v.check(len(group.Interfaces) <= MaxInterfaceCount, "%s.interfaces has %d entries, expected at most %d", field, len(group.Interfaces), MaxInterfaceCount)
	hasPacketFields := group.LossPercent != 0 || group.Queue.Duration != 0 || len(group.Outages) > 0
	v.check(v.hasPackets || !hasPacketFields && len(group.Interfaces) == 0,
		"%s has loss_percent, queue_ms, outages_s or interfaces, which require packets.enabled or --packets", field)
	v.check(len(group.Interfaces) == 0 || !hasPacketFields && group.BandwidthKbps == 0 && group.AccessRoundTrip.Duration == 0,
		"%s has interfaces, so the fields of a link belong in its entries", field)
}

func (v *validator) checkInterface(field string, link Interface) {
	v.checkNonNegative(field+".bandwidth_kbps", link.BandwidthKbps)
	v.checkPercent(field+".loss_percent", link.LossPercent)
}
