package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const rollCounter, scrubbedBytesCounter = "baton_segment_rolls_total", "baton_scrubbed_bytes_total"

// shareDevice puts all nodes on one device with the throughput of streamCount streams.
func (c *cluster) shareDevice(streamCount float64) *world.Bandwidth {
	device := &world.Bandwidth{BytesPerSecond: int(streamCount * streamRate)}
	for _, node := range c.Nodes {
		node.Disk.Device = device
	}
	return device
}

// startOnSharedDevice returns 15 nodes with 4 streams each, on a device with the throughput for copyCount copies.
func startOnSharedDevice(t *testing.T, copyCount float64) (*cluster, *world.Bandwidth) {
	t.Parallel()
	c := startRegions(t, 1, 1)
	for _, node := range c.Nodes {
		c.offerStreams(node, 4, 530*time.Millisecond, 0)
		c.RunFor(130 * time.Millisecond)
	}
	c.RunFor(8 * time.Second)
	c.streams.resetAckDelays()
	return c, c.shareDevice(copyCount * float64(len(c.streams)))
}

func TestThirdCopiesYieldASharedDeviceToCommitsAndThenCatchUp(t *testing.T) {
	testenv.SkipSlowTest(t)
	c, device := startOnSharedDevice(t, 2.4)
	c.RunFor(20 * time.Second)
	require.Less(t, c.streams.getMaxAckDelay(), 500*time.Millisecond)
	require.Greater(t, c.getMeanCopyLag(), 5*time.Second)

	device.BytesPerSecond *= 3
	require.True(t, c.RunUntil(30*time.Second, func() bool { return c.getMeanCopyLag() < 100*time.Millisecond }))
	require.Less(t, c.streams.getMaxAckDelay(), 500*time.Millisecond)
	require.Len(t, c.streams.listOpen(), len(c.streams))
	require.Zero(t, c.GetCounter(rollCounter))
}

// The device cannot even carry two copies, so its queue never ends.
func TestOptionalWorkIsSlowedButNotStoppedByAFullDevice(t *testing.T) {
	c, _ := startOnSharedDevice(t, 1.8)
	c.RunFor(10 * time.Second)
	scrubbedBytes := c.GetCounter(scrubbedBytesCounter)
	_, sentRatio := c.measureAcks(20 * time.Second)
	require.Less(t, sentRatio, 1.2)
	require.Greater(t, sentRatio, 1.0)
	scrubbedBytes = c.GetCounter(scrubbedBytesCounter) - scrubbedBytes
	require.Positive(t, scrubbedBytes)
	require.Less(t, scrubbedBytes, c.ackedBytes/10)
	require.Zero(t, c.GetCounter(rollCounter))
}

func TestThirdCopiesResumeOnceAHigherLatencyIsSteady(t *testing.T) {
	for name, stepCount := range map[string]time.Duration{"step": 1, "ramp": 20} {
		t.Run(name, func(t *testing.T) {
			c := startThreeSites(t, 0, roundTrip)
			c.establishStreams(c.Nodes[0], 10)
			for step := range stepCount {
				c.setSyncLatency(100*time.Millisecond*(step+1)/stepCount, c.Nodes...)
				c.RunFor(200 * time.Millisecond)
			}
			c.RunFor(30 * time.Second)
			require.Less(t, c.getMeanCopyLag(), 200*time.Millisecond)
		})
	}
}

// Two of three disks lose their chunks, so each recording has one copy.
func TestRepairOfLastCopiesUsesASharedDeviceWithoutDelayingAcks(t *testing.T) {
	const capacity, liveCount, seconds = 60, 10, 15
	c := startThreeSites(t, 0, roundTrip)
	emptied := c.Nodes[1:]
	c.recordStreams(30, 40*time.Second)
	for _, node := range emptied {
		node.Crash()
		for _, key := range node.Disk.ListSegments() {
			node.Disk.DiscardChunks(key)
		}
		node.Start()
		c.RunFor(2 * time.Second)
	}
	c.shareDevice(capacity)
	live := c.establishStreams(c.Nodes[0], liveCount)
	require.True(t, c.RunUntil(time.Minute, func() bool { return c.GetCounter(repairedBytesCounter) > 0 }))
	repairedBytes := c.GetCounter(repairedBytesCounter)
	c.RunFor(seconds * time.Second)
	// Each repaired byte is read and written. The bound is the rest after three live copies.
	require.Greater(t, c.GetCounter(repairedBytesCounter)-repairedBytes, (capacity-3*liveCount)/2*streamRate*seconds*3/4)
	require.Less(t, live.getMaxAckDelay(), roundTrip+maxDisturbance)
}
