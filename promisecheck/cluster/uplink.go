package cluster

import (
	"time"

	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/promisecheck/history"
)

// uplinkBitsPerSecond is about 1.5 times the bitrate of a video stream, so a backlog takes twice its outage to clear.
const uplinkBitsPerSecond = 3e6

func newUplinkBottleneck() *packetnet.Bottleneck {
	return &packetnet.Bottleneck{BitsPerSecond: uplinkBitsPerSecond, MaxQueueDelay: 100 * time.Millisecond}
}

// CutUplink drops every packet of UplinkHost for duration.
func (c *Cluster) CutUplink(duration time.Duration) history.Interval {
	start := c.history.Now()
	removeRule := c.network.addRule(func(source, destination int) float64 {
		if max(source, destination) == uplinkIndex {
			return 1
		}
		return 0
	})
	time.Sleep(duration)
	removeRule()
	return history.Interval{Start: start, End: c.history.Now()}
}

// WidenUplink lets the last backlog clear within seconds.
func (c *Cluster) WidenUplink() { c.network.uplinkBottleneck.SetRate(20 * uplinkBitsPerSecond) }
