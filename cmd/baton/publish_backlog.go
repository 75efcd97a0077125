package main

import (
	"fmt"
	"io"
	"time"

	"github.com/covey-live/baton/client"
)

const (
	// A backlog is reported from minReportedBacklog on, and again whenever it has grown by half.
	minReportedBacklog = 3 * time.Second
	clearedBacklog     = time.Second
	// backlogSampleCount statuses span 3 s. A backlog that an outage has left shrinks within them.
	backlogSampleCount = int(3 * time.Second / publishProgressInterval)
	// stallSampleCount statuses span the first round trips of a connection, in which nothing is delivered yet.
	stallSampleCount = int(1500 * time.Millisecond / publishProgressInterval)
)

// backlogReporter warns while the input is faster than the uplink. It takes a status every publishProgressInterval.
type backlogReporter struct {
	// samples has the unacked bytes of the latest statuses of one connection.
	samples          []int64
	reportedBacklog  time.Duration
	hasReportedLimit bool
	// stalledCount is the number of consecutive statuses in which a connection delivered nothing.
	stalledCount     int
	hasReportedStall bool
}

func (r *backlogReporter) printEvent(output io.Writer, status client.PublisherStatus) {
	if !status.IsConnected || status.RecommendedBitsPerSecond == 0 {
		r.samples = r.samples[:0]
	} else {
		r.samples = append(r.samples[max(0, len(r.samples)+1-backlogSampleCount):], status.UnackedBytes)
	}
	r.stalledCount++
	if !status.IsConnected || status.UplinkBitsPerSecond > 0 || status.UnackedBytes == 0 {
		r.stalledCount, r.hasReportedStall = 0, false
	}
	isMeasured, recommended := len(r.samples) == backlogSampleCount, formatBitrate(uint64(status.RecommendedBitsPerSecond))
	switch {
	case r.stalledCount > 0: // No bitrate helps.
		if r.stalledCount >= stallSampleCount && status.LiveDelay >= minReportedBacklog && !r.hasReportedStall {
			r.hasReportedStall, r.reportedBacklog = true, max(r.reportedBacklog, status.LiveDelay)
			fmt.Fprintln(output, "warning: no byte reaches the node, so the uplink or the node is down; the input is kept, and sent when one works again")
		}
	case isMeasured && status.IsBacklogFull && !r.hasReportedLimit:
		r.hasReportedLimit = true
		fmt.Fprintf(output, "warning: the input is slowed down for --max-backlog; an encoder that cannot lower its bitrate to %s may drop frames\n", recommended)
	case isMeasured && status.UnackedBytes > r.samples[0] && status.LiveDelay >= max(minReportedBacklog, r.reportedBacklog*3/2):
		r.reportedBacklog = status.LiveDelay
		fmt.Fprintf(output, "warning: viewers are %.1f s behind, and the backlog is growing: the uplink carries %s; lower the encoder's total bitrate to %s\n",
			status.LiveDelay.Seconds(), formatBitrate(uint64(status.UplinkBitsPerSecond)), recommended)
	case r.reportedBacklog > 0 && status.UnackedDuration < clearedBacklog:
		r.reportedBacklog = 0
		fmt.Fprintln(output, "the backlog has cleared")
	}
}
