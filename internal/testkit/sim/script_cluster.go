package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// changeMembership sends a command to the node that the option via names.
func (s *scriptStep) changeMembership(command func(service *membership.Service, done func(error))) string {
	node := s.GetNode(parseNodeID(s.takeOption("via", "a")))
	return s.awaitError(func(done func(error)) {
		s.runOnEngine(node, func(e *engine.Engine) { command(e.Membership, done) })
	})
}

// addNodes starts the first node of each of the named sites, and adds it to the map.
func (s *scriptStep) addNodes() string {
	var added []topology.Node
	for _, site := range s.arguments {
		description := world.DescribeNode(site, 1)
		added = append(added, description)
		s.AddNode(description, s.config.Map).Start()
	}
	return s.changeMembership(func(service *membership.Service, done func(error)) { service.AddNodes(added, done) })
}

func (s *scriptStep) removeNodes() string {
	return s.changeMembership(func(service *membership.Service, done func(error)) {
		service.DrainNodes(parseNodeIDs(s.arguments), func(err error) {
			if err != nil {
				done(err)
				return
			}
			service.RemoveNodes(parseNodeIDs(s.arguments), done)
		})
	})
}

func (s *scriptStep) declareLost() string {
	names := strings.FieldsFunc(s.takeOption("accept_data_loss", ""), func(character rune) bool { return character == ',' })
	waivers := must(membership.ParseWaivers(names, s.oracle.GetLatestMap()))
	return s.changeMembership(func(service *membership.Service, done func(error)) {
		service.DeclareLost(parseNodeIDs(s.arguments), waivers, done)
	})
}

// describeRecord reports the latest chosen record, as the oracle sees it.
func (s *scriptStep) describeRecord() string {
	chosen := s.stream.GetRecord()
	if chosen.Open == nil {
		return fmt.Sprintf("sealed=%d", chosen.SealedEnd)
	}
	var nodes []topology.NodeID
	for _, replica := range chosen.Open.Replicas {
		nodes = append(nodes, replica.Node)
	}
	slices.Sort(nodes)
	return abbreviateNodeIDs(fmt.Sprintf("sealed=%d owner=%s replicas=%v", chosen.SealedEnd, chosen.Owner, nodes))
}

// describeNode reports what `baton status` shows of a node.
func (s *scriptStep) describeNode() string {
	node := s.getFirstNode()
	if s.isDestroyed(node) {
		return "destroyed"
	}
	e := s.GetEngine(node)
	status := e.Lease.GetStatus()
	awaited := slices.Compact(slices.Sorted(slices.Values(append(e.Ingest.ListAwaitedNodes(), status.AwaitedNodes...))))
	return abbreviateNodeIDs(fmt.Sprintf("caught_up=%t awaited=%v", status.IsCaughtUp, awaited))
}

// countCopies reports in how many sites, up to the target, every sealed segment is complete.
func (s *scriptStep) countCopies() string {
	siteCount := record.ReplicaCount
	for s.oracle.CheckReplication(siteCount) != nil {
		siteCount--
	}
	return strconv.Itoa(siteCount)
}

func (s *scriptStep) countStoredSegments() string {
	count := 0
	for _, node := range s.Nodes {
		count += len(node.Disk.ListSegments())
	}
	return strconv.Itoa(count)
}

func (s *scriptStep) describeCounter() string {
	switch value, found := s.ListCounters()[s.arguments[0]]; {
	case !found:
		return "unknown"
	case value == 0:
		return "zero"
	default:
		return "positive"
	}
}
