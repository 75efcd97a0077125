package sim

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// packetRule applies an action to the packets that it selects. The latest matching rule wins.
type packetRule struct {
	// messageTypes holds Go type names. An empty list selects everything.
	messageTypes []string
	from, to     []topology.NodeID
	action       world.Action
	hasMatched   bool
}

func (r *packetRule) matchPacket(packet world.Packet) bool {
	return isSelected(r.from, packet.From.Node) && isSelected(r.to, packet.To) &&
		isSelected(r.messageTypes, getMessageType(packet).Name())
}

func getMessageType(packet world.Packet) reflect.Type { return reflect.TypeOf(packet.Message).Elem() }

func isSelected[T comparable](selection []T, value T) bool {
	return len(selection) == 0 || slices.Contains(selection, value)
}

func (s *scriptState) filterPacket(packet world.Packet) world.Action {
	for _, rule := range slices.Backward(s.packetRules) {
		if rule.matchPacket(packet) {
			rule.hasMatched = true
			return rule.action
		}
	}
	return world.Deliver
}

// checkPacketRules keeps a script from passing vacuously after a message type is renamed.
func (s *scriptState) checkPacketRules() {
	for _, rule := range s.packetRules {
		if !rule.hasMatched && rule.action != world.Deliver {
			failScript("no packet had types=%v, from=%v, to=%v", rule.messageTypes, rule.from, rule.to)
		}
	}
}

func (s *scriptStep) addPacketRule(action world.Action) *packetRule {
	takeNodeIDs := func(option string) []topology.NodeID {
		return parseNodeIDs(strings.FieldsFunc(s.takeOption(option, ""), func(separator rune) bool { return separator == ',' }))
	}
	rule := &packetRule{messageTypes: s.arguments, from: takeNodeIDs("from"), to: takeNodeIDs("to"), action: action}
	s.packetRules = append(s.packetRules, rule)
	return rule
}

func parseNodeIDs(names []string) (ids []topology.NodeID) {
	for _, name := range names {
		ids = append(ids, parseNodeID(name))
	}
	return ids
}

// releasePackets delivers the selected packets: those that are held, and later ones.
func (s *scriptStep) releasePackets() string {
	releasedCount := s.Network.Release(s.addPacketRule(world.Deliver).matchPacket)
	if releasedCount == 0 {
		return "none held"
	}
	return resultOK
}

func (s *scriptStep) healNetwork() {
	s.checkPacketRules()
	s.packetRules = nil
	s.Network.Heal()
	s.Network.Release(nil)
}

func (s *scriptStep) slowDisk(node *world.Node) {
	node.Disk.ChunkSyncLatency = must(time.ParseDuration(s.takeOption("latency", "")))
}

func (s *scriptStep) rollBackDisk(node *world.Node) {
	s.replaceDisk(node, func() { node.Disk.RestoreSnapshot(s.snapshots[node]) })
}

func (s *scriptStep) replaceDisk(node *world.Node, replace func()) {
	node.Crash()
	s.oracle.InjectDataLoss(node, replace)
	node.Start()
}

func (s *scriptStep) corruptChunk(node *world.Node) {
	offset, wasStored := s.takeOffset(), false
	s.oracle.InjectDataLoss(node, func() {
		for _, key := range node.Disk.ListSegments() {
			wasStored = node.Disk.CorruptChunk(key, offset) || wasStored
		}
	})
	if !wasStored {
		failScript("node %s has no chunk at offset %d", node.ID, offset)
	}
}
