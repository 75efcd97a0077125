package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// The upper limits exceed any real use. They turn a mistyped number into an error before it
	// exhausts memory.
	maxSiteNodeCount = 1000
	maxGroupCount    = 1_000_000
	maxDuration      = 7 * 24 * time.Hour
	minDropInterval  = 10 * time.Millisecond

	// maxSlowdownFactor stops a node for 98 ms at a time. A longer stop is a pause.
	maxSlowdownFactor = 50
)

// validator collects every problem of a file, so that one run reports them all.
type validator struct {
	nodes      []topology.Node
	hasPackets bool
	problems   []error
}

func (v *validator) check(isValid bool, format string, arguments ...any) {
	if !isValid {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func checkEnum[T ~string](v *validator, field string, value T, allowed ...T) {
	v.check(slices.Contains(allowed, value), "%s is %q, expected one of %q", field, value, allowed)
}

func isNonNegative(value float64) bool { return value >= 0 && !math.IsInf(value, 1) }

// Validate sets the defaults that depend on other fields, and returns an error for each bad value.
func (w *Workload) Validate() error {
	w.fillNames()
	v := &validator{hasPackets: w.Packets.IsEnabled}
	v.checkSites(w.Sites)
	if len(v.problems) > 0 {
		return errors.Join(v.problems...)
	}
	v.nodes = w.ListNodes()
	v.check(w.Duration.Duration > 0 && w.Duration.Duration <= maxDuration, "duration_s is %g, expected above 0 and at most %g", w.Duration.Seconds(), maxDuration.Seconds())
	for index, entry := range w.RoundTrips {
		v.checkSelector(fmt.Sprintf("rtt_ms[%d][0]", index), entry.From)
		v.checkSelector(fmt.Sprintf("rtt_ms[%d][1]", index), entry.To)
	}
	streamCount, readerCount := 0, 0
	for index, group := range w.Broadcasters {
		v.checkBroadcasters(fmt.Sprintf("broadcasters[%d]", index), group)
		streamCount += group.Count
	}
	for index, group := range w.Readers {
		v.checkReaders(fmt.Sprintf("readers[%d]", index), group, streamCount)
		readerCount += group.Count
	}
	v.checkPackets(w, streamCount+readerCount)
	for index, fault := range w.Faults {
		v.checkFault(fmt.Sprintf("faults[%d]", index), fault)
	}
	v.checkRandomFaults(w.RandomFaults, len(w.Sites))
	return errors.Join(v.problems...)
}

func (v *validator) checkSites(sites []Site) {
	v.check(len(sites) >= topology.MinSiteCount, "sites has %d entries, expected at least %d", len(sites), topology.MinSiteCount)
	seen := map[string]bool{}
	for index, site := range sites {
		v.check(config.IsNodeName(site.Name+"/1"), "sites[%d].name %.80q must be letters, digits, spaces and ._'- of at most 62 bytes", index, site.Name)
		v.check(!seen[site.Name], "sites[%d].name %q is a duplicate", index, site.Name)
		v.check(site.NodeCount >= 1 && site.NodeCount <= maxSiteNodeCount, "sites[%d].node_count is %d, expected 1 to %d", index, site.NodeCount, maxSiteNodeCount)
		seen[site.Name] = true
	}
}

func (v *validator) checkSelector(field string, selector Selector) {
	v.check(slices.ContainsFunc(v.nodes, selector.Matches), "%s %q names no node, site or region", field, selector)
}

func (v *validator) checkSiteName(field, name string) {
	v.check(slices.ContainsFunc(v.nodes, func(node topology.Node) bool { return node.Site == name }), "%s has the unknown site %q", field, name)
}

func (v *validator) checkNonNegative(field string, value float64) {
	v.check(isNonNegative(value), "%s is %g, expected a finite number of at least 0", field, value)
}

func (v *validator) checkClients(field string, group ClientGroup) {
	v.check(group.Count >= 0 && group.Count <= maxGroupCount, "%s.count is %d, expected 0 to %d", field, group.Count, maxGroupCount)
	v.checkInterfaces(field, group)
	totalWeight := 0.0
	for _, site := range slices.Sorted(maps.Keys(group.SiteWeights)) {
		v.checkSiteName(field+".site_weights", site)
		v.checkNonNegative(field+".site_weights."+site, group.SiteWeights[site])
		totalWeight += group.SiteWeights[site]
	}
	v.check(len(group.SiteWeights) == 0 || totalWeight > 0, "%s.site_weights has no weight above 0", field)
}

func (v *validator) checkBroadcasters(field string, group BroadcasterGroup) {
	v.checkClients(field, group.ClientGroup)
	err := group.GetProfile().Validate()
	v.check(err == nil, "%s: bitrate_kbps, chunk_interval_ms and keyframe_ratio: %w", field, err)
	v.check(group.DropInterval.Duration == 0 || group.DropInterval.Duration >= minDropInterval,
		"%s.drop_interval_s is %g, expected 0 or at least %g", field, group.DropInterval.Seconds(), minDropInterval.Seconds())
	checkEnum(v, field+".drop_mode", group.DropMode, DropReset, DropBlackhole, DropDelay, DropNewAddress)
	v.check(!v.hasPackets || group.DropMode != DropDelay, "%s.drop_mode delay is not available in a run on packets", field)
	checkEnum(v, field+".transport", group.Transport, "auto", "quic", "tcp")
	v.check(v.hasPackets || group.Transport != "quic", "%s.transport quic is available only in a run on packets", field)
	checkEnum(v, field+".reconnect_to", group.ReconnectTo, ReconnectNearest, ReconnectSameNode, ReconnectOtherSite, ReconnectOtherRegion, ReconnectAny)
}

func (v *validator) checkReaders(field string, group ReaderGroup, streamCount int) {
	v.checkClients(field, group.ClientGroup)
	v.check(group.Count == 0 || streamCount > 0, "%s has no stream to read: the workload has no broadcasters", field)
	v.checkNonNegative(field+".zipf_exponent", group.ZipfExponent)
	checkEnum(v, field+".start_position", group.StartPosition, StartLive, StartBeginning)
}

func (v *validator) checkFault(field string, fault Fault) {
	checkEnum(v, field+".type", fault.Type, FaultKill, FaultTerminate, FaultPause, FaultPartition, FaultSlowDisk, FaultSharedDisk, FaultSlowCPU, FaultSlowLink, FaultDisconnect, FaultAdd, FaultRemove)
	checkEnum(v, field+".disk", fault.Disk, DiskSame, DiskEmpty, DiskOld)
	v.checkNonNegative(field+".bandwidth_kbps", fault.BandwidthKbps)
	v.check(fault.Type != FaultSlowLink && fault.Type != FaultSharedDisk || fault.BandwidthKbps != 0, "%s has type %s, which requires bandwidth_kbps", field, fault.Type)
	if fault.Type == FaultSlowCPU {
		v.check(fault.SlowdownFactor > 1 && fault.SlowdownFactor <= maxSlowdownFactor,
			"%s.slowdown_factor is %g, expected above 1 and at most %d", field, fault.SlowdownFactor, maxSlowdownFactor)
	} else {
		v.check(fault.SlowdownFactor == 0, "%s has type %s, which takes no slowdown_factor", field, fault.Type)
	}
	v.checkSelector(field+".target", fault.Target)
	if fault.Peer != peerNodes && !fault.includesClients() {
		v.checkSelector(field+".peer", fault.Peer)
	}
	v.check(!fault.ChangesMembership() || fault.Duration.Duration == Forever && fault.Spread.Duration == 0, "%s has type %s, which takes no duration_s or spread_s", field, fault.Type)
	v.check(fault.Type != FaultAdd || !strings.ContainsAny(string(fault.Target), "/*"), "%s.target is %q, but type add takes a site or region", field, fault.Target)
}

func (v *validator) checkRandomFaults(random RandomFaults, siteCount int) {
	v.check(random.Concurrency >= 0 && random.Concurrency <= siteCount, "random_faults.concurrency is %d, expected 0 to the site count of %d", random.Concurrency, siteCount)
	v.check(random.Duration.Max >= minDropInterval, "random_faults.duration_s is %g, expected at least %g", random.Duration.Max.Seconds(), minDropInterval.Seconds())
	if random.DataLossSite != "" {
		v.checkSiteName("random_faults.data_loss_site", random.DataLossSite)
	}
}
