package lease

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const segmentBytes = 64 << 20

func newDescriptor(index int) record.Descriptor {
	start := protocol.Offset(index) * segmentBytes
	return record.Descriptor{ID: record.SegmentID{Epoch: 1, Version: uint64(index)}, Start: start, End: start + segmentBytes}
}

func newDescriptors(first, end int) (descriptors []record.Descriptor) {
	for index := first; index < end; index++ {
		descriptors = append(descriptors, newDescriptor(index))
	}
	return descriptors
}

func newUpdatedDescriptor(version uint64, replica topology.NodeID) record.Descriptor {
	descriptor := newDescriptor(0)
	descriptor.Version, descriptor.Replicas = version, []record.Replica{{Node: replica}}
	return descriptor
}

func (c *testCluster) createDescriptors(first, end int) {
	for _, sealed := range newDescriptors(first, end) {
		require.NoError(c.t, startOperation(c, proposerP, func(s *Service, done func(error)) { s.CreateDescriptor(testStream, sealed, done) })())
	}
}

func (c *testCluster) startSwap(node topology.NodeID, next record.Descriptor) func() error {
	return startOperation(c, node, func(s *Service, done func(error)) { s.SwapDescriptor(testStream, next, done) })
}

func (c *testCluster) trimDescriptors(start protocol.Offset) {
	require.NoError(c.t, startOperation(c, proposerP, func(s *Service, done func(error)) { s.TrimDescriptors(testStream, start, done) })())
}

func (c *testCluster) listAfter(from protocol.Offset, maxCount int) []record.Descriptor {
	return runQuery(c, proposerQ, func(s *Service, done func([]record.Descriptor, error)) {
		s.ListDescriptors(testStream, from, maxCount, done)
	})
}

func (c *testCluster) listBefore(end protocol.Offset, maxCount int) []record.Descriptor {
	return runQuery(c, proposerQ, func(s *Service, done func([]record.Descriptor, error)) {
		s.ListDescriptorsBefore(testStream, end, maxCount, done)
	})
}

func TestRangeReadsCombineAcceptors(t *testing.T) {
	c := newCluster(t, 3)
	const count = maxListCount + 10
	for index := range count {
		c.restrictLinks(proposerP, c.Nodes[index%3].ID, c.Nodes[(index+1)%3].ID)
		c.createDescriptors(index, index+1)
	}
	require.Equal(t, newDescriptors(2, 6), c.listAfter(2*segmentBytes, 4))
	require.Equal(t, newDescriptors(9, 12), c.listAfter(10*segmentBytes-1, 3))
	require.Equal(t, newDescriptors(17, 20), c.listBefore(20*segmentBytes, 3))
	require.Equal(t, newDescriptors(28, 31), c.listBefore(30*segmentBytes+1, 3))
	require.Equal(t, newDescriptors(0, count), c.listBefore(math.MaxUint64, 2*count))
	require.Equal(t, newDescriptors(0, count), c.listAfter(0, 2*count))
	require.Empty(t, c.listAfter(math.MaxUint64, 1))
	require.Empty(t, c.listBefore(0, 1))
}

func TestOneOfTwoConcurrentSwapsSucceeds(t *testing.T) {
	c := newCluster(t, 5)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(c.startSwap(proposerQ, newUpdatedDescriptor(1, nodeA))()), "absent register")
	c.restrictLinks(proposerP, nodeC, nodeD, nodeE)
	c.createDescriptors(0, 1)
	waitForA, waitForB := c.startSwap(nodeA, newUpdatedDescriptor(1, nodeA)), c.startSwap(nodeB, newUpdatedDescriptor(1, nodeB))
	proposers := map[protocol.Code]topology.NodeID{protocol.GetCode(waitForA()): nodeA, protocol.GetCode(waitForB()): nodeB}
	require.Contains(t, proposers, protocol.CodeConflict)
	c.createDescriptors(0, 1)
	require.Equal(t, []record.Descriptor{newUpdatedDescriptor(1, proposers[""])}, c.listAfter(0, 10))
}

func TestRangeReadFinishesUnconfirmedSwap(t *testing.T) {
	c := newCluster(t, 3)
	c.createDescriptors(0, 1)
	filterMessages(c, func(packet world.Packet, _ *acceptRequest) world.Action {
		return map[bool]world.Action{true: world.Deliver, false: world.Drop}[packet.To == nodeA]
	})
	expected := []record.Descriptor{newUpdatedDescriptor(1, nodeA)}
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(c.startSwap(proposerP, expected[0])()))
	c.Network.Filter = nil
	c.restrictLinks(proposerQ, nodeA, nodeB)
	require.Equal(t, expected, c.listAfter(0, 1))
	c.restrictLinks(proposerQ, nodeB, nodeC)
	require.Equal(t, expected, c.listAfter(0, 1))
}

func (c *testCluster) listLocalRegisters(node topology.NodeID, from Cursor, maxCount int) (page []StoredRegister, next Cursor) {
	page = runQuery(c, node, func(s *Service, done func([]StoredRegister, error)) {
		s.ListLocalRegisters(0, from, maxCount, func(page []StoredRegister, cursor Cursor, err error) {
			next = cursor
			done(page, err)
		})
	})
	return page, next
}

func (c *testCluster) listLocalDescriptors(node topology.NodeID) (descriptors []record.Descriptor) {
	for cursor := Cursor(""); ; {
		page, next := c.listLocalRegisters(node, cursor, 2)
		for _, stored := range page {
			descriptors = append(descriptors, *stored.Descriptor)
		}
		cursor = next
		if cursor == "" {
			return descriptors
		}
	}
}

func TestTrimmedDescriptorsStayDeleted(t *testing.T) {
	c := newCluster(t, 3)
	c.createDescriptors(0, 8)
	image := c.GetNode(nodeA).Disk.TakeSnapshot()
	c.restrictLinks(proposerP, nodeA, nodeB)
	c.trimDescriptors(3*segmentBytes + 1)
	c.createDescriptors(0, 1)
	c.restartWithDisk(nodeA, image)
	c.waitUntilCaughtUp(nodeA)
	c.restrictLinks(proposerQ, nodeA, nodeC)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(c.startSwap(proposerQ, newUpdatedDescriptor(1, nodeA))()))
	require.Equal(t, newDescriptors(3, 5), c.listAfter(0, 2))
	require.Equal(t, newDescriptors(3, 8), c.listBefore(math.MaxUint64, 7))
	require.Equal(t, newDescriptors(3, 8), c.listLocalDescriptors(nodeA))
}

func TestTrimDuringCatchUpIsMerged(t *testing.T) {
	c := newCluster(t, 3)
	c.createDescriptors(0, 2)
	filterMessages(c, func(_ world.Packet, request *pageRequest) world.Action {
		return map[bool]world.Action{true: world.Hold, false: world.Deliver}[request.Ranges[0].Prefix[0] == levelRegister]
	})
	c.restartEmpty(nodeA)
	c.RunFor(time.Second)
	c.trimDescriptors(segmentBytes)
	c.Network.Filter = nil
	c.waitUntilCaughtUp(nodeA)
	trimOffset, err := c.services[nodeA].table.getTrimOffset(0, newRecordID(testStream))
	require.NoError(t, err)
	require.EqualValues(t, segmentBytes, trimOffset)
}

func TestLocalStateIsListedAndObserved(t *testing.T) {
	c := newCluster(t, 3)
	var observed []StoredRegister
	c.services[nodeA].OnAccept(func(stored StoredRegister) { observed = append(observed, stored) })
	c.writeStreams(3, 4, 1)
	c.writeStreams(3, 4, 1)
	listed, _ := c.listLocalRegisters(nodeA, "", 100)
	require.Len(t, listed, 3*5)
	require.ElementsMatch(t, listed, observed)

	require.Equal(t, []int{0}, c.services[nodeA].ListLocalShards())
	require.Empty(t, c.services[proposerP].ListLocalShards())
}

func TestClusterValueIsCompareAndSwap(t *testing.T) {
	c := newCluster(t, 3)
	readValue := func() ClusterValue {
		return runQuery(c, proposerQ, func(s *Service, done func(ClusterValue, error)) { s.ReadValue(testStream, done) })
	}
	swapValue := func(chosenVersion, version uint64, data string) protocol.Code {
		return protocol.GetCode(startOperation(c, proposerP, func(s *Service, done func(error)) {
			s.SwapValue(testStream, chosenVersion, ClusterValue{Version: version, Data: []byte(data)}, done)
		})())
	}
	require.Zero(t, readValue())
	require.Empty(t, swapValue(0, 1, "first"))
	require.Equal(t, protocol.CodeConflict, swapValue(0, 1, "late"))
	require.Equal(t, protocol.CodeConflict, swapValue(0, 3, "late, with a higher version"))
	require.Empty(t, swapValue(1, 2, "second"))
	require.Equal(t, ClusterValue{Version: 2, Data: []byte("second")}, readValue())
	require.Zero(t, c.runRead(proposerQ).Record, "a stream of the same name is independent")
}

func TestRangeReadWithAPreemptedWriteBackListsTheRegister(t *testing.T) {
	c := newCluster(t, 3)
	c.createDescriptors(0, 1)
	expected := []record.Descriptor{newUpdatedDescriptor(1, nodeA)}
	require.NoError(t, c.startSwap(proposerP, expected[0])())
	filterMessages(c, func(packet world.Packet, _ *acceptRequest) world.Action {
		return map[bool]world.Action{true: world.Hold, false: world.Drop}[packet.From.Node == proposerQ]
	})
	require.Error(t, c.startSwap(proposerP, newUpdatedDescriptor(2, nodeB))())
	waitForListing := startOperation(c, proposerQ, func(s *Service, done func([]record.Descriptor)) {
		s.ListDescriptors(testStream, 0, 1, func(listed []record.Descriptor, err error) {
			require.NoError(t, err)
			done(listed)
		})
	})
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })
	c.startSwap(proposerP, newUpdatedDescriptor(2, nodeB))
	c.RunFor(100 * time.Millisecond)
	c.GetNode(proposerP).Crash()
	c.Network.Filter = nil
	c.Network.Release(nil)
	require.Equal(t, expected, waitForListing())
}
