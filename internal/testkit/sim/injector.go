package sim

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// faultType is one kind of disturbance: a fault, or a client action that competes with the others.
type faultType struct {
	name string
	// maxWeight limits the relative frequency that a seed draws.
	maxWeight int
	// inject applies the fault to node or, through it, to a random stream.
	inject func(f *injector, node *world.Node)
}

var faultTypes = []faultType{
	{"crash", 6, (*injector).crashOneNode},
	{"site_crash", 1, (*injector).crashSite},
	{"region_outage", 2, (*injector).failRegion},
	{"cold_start", 1, (*injector).crashAllNodes},
	{"graceful_restart", 2, (*injector).drainAndRestart},
	{"pause", 6, (*injector).pauseNode},
	{"dropped_fences", 3, (*injector).dropFences},
	{"wall_clock_jump", 1, (*injector).jumpWallClock},
	{"monotonic_clock_jump", 2, (*injector).jumpMonotonicClock},
	{"link_failure", 6, (*injector).blockLink},
	{"lane_stall", 4, (*injector).stallLane},
	{"partition", 4, (*injector).partitionNetwork},
	{"packet_faults", 2, (*injector).disturbPackets},
	{"throttled_node", 2, (*injector).throttleNode},
	{"refused_requests", 4, (*injector).refuseRequests},
	{"index_rebuild", 2, (*injector).rebuildIndex},
	{"slow_deletions", 2, (*injector).delayDeletions},
	{"slow_disk", 3, (*injector).slowDisk},
	{"full_disk", 2, (*injector).fillDisk},
	{"all_disks_full", 2, (*injector).fillAllDisks},
	{"read_errors", 2, (*injector).failReads},
	{"failed_disk", 2, (*injector).failDisk},
	{"archive_outage", 1, (*injector).failArchive},
	{"receiver_outage", 2, (*injector).failReceiver},
	{"empty_disk", 4, (*injector).wipeDisk},
	{"old_disk", 4, (*injector).rollBackDisk},
	{"swapped_disk", 4, (*injector).swapDisk},
	{"stale_witness", 2, (*injector).bypassWitness},
	{"small_witness", 1, (*injector).shrinkWitness},
	{"corrupt_registers", 2, (*injector).corruptRegisters},
	{"corrupt_chunks", 4, (*injector).corruptChunks},
	{"split_round", 6, (*injector).splitLeaseRound},
	{"lost_node", 1, (*injector).loseNodes},
	{"added_node", 2, (*injector).growCluster},
	{"drained_node", 2, (*injector).drainNode},
	{"connection_reset", 8, (*injector).resetConnection},
	{"connection_stall", 8, (*injector).stallConnection},
	{"late_hello", 6, (*injector).delayHello},
	{"duelling_takeovers", 8, (*injector).raceTakeovers},
	{"new_session", 3, (*injector).startSession},
	{"abandoned_stream", 1, (*injector).abandonStream},
	{"session_end", 2, (*injector).endSession},
	{"operator_end", 2, (*injector).requestEnd},
	{"delete", 1, (*injector).requestDelete},
	{"key_reset", 2, (*injector).requestKeyReset},
	{"trim", 2, (*injector).requestTrim},
	{"broadcast_listing", 2, (*injector).requestListing},
	{"full_read", 3, (*injector).requestFullRead},
}

// slowTailFault is enabled by scenario.hasSlowTails.
var slowTailFault = faultType{name: "slow_tail", inject: (*injector).delayTail}

// injector disturbs a simulation during its fault phase.
type injector struct {
	*simulation
	// enabled has each enabled fault type as many times as its weight.
	enabled  []*faultType
	profiles map[env.Kind]*kindProfile
	// reversals end the faults. Each does nothing after its first call.
	reversals []func()
	isStopped bool
	// isInLongOutage suspends profiles, and the start and the end of faults.
	isInLongOutage bool
	// isInBacklog suspends profiles, since one lost append rolls the segment that is to grow large.
	isInBacklog bool
	// stalls select the packets to hold.
	stalls []*stall
	// activeSplit is nil unless a round is being split.
	activeSplit *splitRound
	// activeSlowTail is nil unless a tail is being delayed.
	activeSlowTail *slowTail

	// lossySite is the site that may have unrepaired data loss, or "".
	lossySite string
	snapshots map[*world.Node]world.DiskImage
	// damagedDisks has the nodes whose disks were replaced, failed, or rebuilt their index.
	damagedDisks map[*world.Node]bool

	// wrongClockNode is nil until a wall clock has jumped.
	wrongClockNode *world.Node

	membershipChangeCount int
	// retiredNodes were lost, or asked to drain.
	retiredNodes []*world.Node
}

// kindProfile is how a seed treats one message type. Rare types mark the short critical phases of
// the protocol, which faults at random times would seldom hit.
type kindProfile struct {
	dropProbability, delayProbability float64
	// isTrigger lets a message start a fault at its sender or receiver, from nextTriggerAt.
	isTrigger     bool
	nextTriggerAt time.Duration
}

// reliableProfile is never modified.
var reliableProfile kindProfile

// runFaultPhase injects random faults for the scenario's duration, and then ends all of them.
func (s *simulation) runFaultPhase() {
	f := &injector{simulation: s, profiles: map[env.Kind]*kindProfile{}, snapshots: map[*world.Node]world.DiskImage{}}
	f.damagedDisks = map[*world.Node]bool{}
	for len(f.enabled) == 0 {
		f.enableFaultTypes()
	}
	if s.scenario.hasSlowTails {
		f.enabled = append(f.enabled, slices.Repeat([]*faultType{&slowTailFault}, len(f.enabled))...)
	}
	if s.scenario.isLiveFirst {
		f.enabled = append(f.enabled, slices.Repeat([]*faultType{&uplinkOutageFault}, 1+len(f.enabled)/2)...)
	}
	if s.hasDirectInput() {
		f.enabled = append(f.enabled, slices.Repeat([]*faultType{&replacementFault}, 1+len(f.enabled)/4)...)
	}
	s.Network.Filter, s.finalRetryProbability = f.filterPacket, 0.75
	if s.scenario.hasBacklog {
		f.isInBacklog = true
		f.runBacklog()
		f.isInBacklog = false
	}
	f.injectFaults(s.scenario.faultPhaseDuration)
	if s.scenario.longOutageDuration > 0 {
		f.runLongOutage()
		f.injectFaults(s.DrawDuration(s.scenario.faultPhaseDuration))
	}
	s.RunFor(f.drawFaultDuration() / 2)

	s.Tracef("phase: faults end")
	f.isStopped, s.Network.Filter, s.finalRetryProbability = true, nil, 0
	for len(f.reversals) > 0 {
		reverse := f.reversals[0]
		f.reversals = f.reversals[1:]
		reverse()
	}
}

func (f *injector) injectFaults(duration time.Duration) {
	for deadline := f.Now() + duration; f.Now() < deadline; {
		f.RunFor(f.DrawDuration(2 * f.scenario.meanFaultInterval))
		f.injectFault(f.drawTarget())
	}
}

// runLongOutage prolongs every active fault by minutes.
func (f *injector) runLongOutage() {
	f.Tracef("phase: long outage")
	f.oracle.Counters["long_outages"]++
	f.isInLongOutage = true
	f.RunFor(f.scenario.longOutageDuration)
	f.isInLongOutage = false
}

func (f *injector) enableFaultTypes() {
	for index := range faultTypes {
		if f.DrawBool(f.scenario.faultProbability) {
			for range 1 + f.Random.IntN(faultTypes[index].maxWeight) {
				f.enabled = append(f.enabled, &faultTypes[index])
			}
		}
	}
}

func (f *injector) injectFault(node *world.Node) {
	if !f.isStopped && !f.isInLongOutage {
		f.checkLossReports()
		fault := drawElement(f.Random, f.enabled...)
		f.Tracef("fault: %s at %s", fault.name, node.ID)
		f.oracle.Counters["drawn_"+fault.name]++
		fault.inject(f, node)
		if f.DrawBool(f.scenario.burstProbability) {
			f.AfterFunc(f.DrawDuration(6*f.scenario.maxLinkLatency), func() { f.injectFault(f.drawTarget()) })
		}
	}
}

// drawTarget favors the owner and the replicas of an open segment.
func (f *injector) drawTarget() *world.Node {
	if chosen := f.drawStream().GetRecord(); chosen.Open != nil && f.DrawBool(0.5) {
		return f.GetNode(drawElement(f.Random, chosen.Owner, drawElement(f.Random, chosen.Open.Replicas...).Node))
	}
	return drawElement(f.Random, f.Nodes...)
}

// drawFaultDuration favors durations far below the limit, which end within one protocol round.
func (f *injector) drawFaultDuration() time.Duration {
	return f.DrawDuration(f.scenario.maxFaultDuration >> drawElement(f.Random, 0, 0, 0, 2, 5, 10))
}

// scheduleReversal calls reverse after a random duration, or at the end of the fault phase.
func (f *injector) scheduleReversal(reverse func()) {
	f.scheduleReversalAfter(f.drawFaultDuration(), reverse)
}

func (f *injector) scheduleReversalAfter(duration time.Duration, reverse func()) {
	isReversed := false
	reverseOnce := func() {
		if !isReversed {
			isReversed = true
			reverse()
		}
	}
	f.reversals = append(f.reversals, reverseOnce)
	f.AfterFunc(duration, func() {
		if f.isInLongOutage {
			f.AfterFunc(f.scenario.longOutageDuration, reverseOnce)
		} else {
			reverseOnce()
		}
	})
}

func (f *injector) getProfile(kind env.Kind) *kindProfile {
	if f.isInBacklog || f.isInLongOutage {
		return &reliableProfile
	}
	profile, found := f.profiles[kind]
	if !found {
		profile = &kindProfile{isTrigger: f.DrawBool(f.scenario.triggerKindProbability)}
		if f.DrawBool(f.scenario.unreliableKindProbability) {
			profile.dropProbability = drawElement(f.Random, 0, 0.1, 0.5)
			profile.delayProbability = drawElement(f.Random, 0, 0.1, 0.5)
		}
		f.profiles[kind] = profile
	}
	return profile
}

func (f *injector) filterPacket(packet world.Packet) world.Action {
	profile := f.getProfile(packet.Message.Route().Kind)
	if profile.isTrigger && f.Now() >= profile.nextTriggerAt && f.DrawBool(0.3) {
		profile.nextTriggerAt = f.Now() + f.DrawDuration(10*f.scenario.meanFaultInterval)
		target := f.GetNode(drawElement(f.Random, packet.From.Node, packet.To))
		f.AfterFunc(f.DrawDuration(drawElement(f.Random, 0, 2*f.scenario.maxLinkLatency)), func() { f.injectFault(target) })
	}
	switch {
	case f.activeSplit != nil && f.activeSplit.shouldHoldPacket(packet),
		f.activeSlowTail != nil && f.activeSlowTail.shouldHoldPacket(packet),
		slices.ContainsFunc(f.stalls, func(active *stall) bool { return active.matchPacket(packet) }):
		return world.Hold
	case f.DrawBool(profile.dropProbability):
		return world.Drop
	case f.DrawBool(profile.delayProbability):
		f.scheduleReversal(func() { f.Network.Release(func(held world.Packet) bool { return held == packet }) })
		return world.Hold
	default:
		return world.Deliver
	}
}
