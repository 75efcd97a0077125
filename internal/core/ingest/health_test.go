package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// A report shares its connection with media, so it arrives once all that was queued before it is committed.
func TestBacklogIncludesTheDelayOfItsReport(t *testing.T) {
	const streamRate, tick = 750_000, 100 * time.Millisecond
	for _, test := range []struct {
		name                 string
		linkRate, queueBytes float64
	}{{"fast link", streamRate, 0}, {"short queue", 125_000, 30_000}, {"long queue", 125_000, 1_500_000}, {"all queued", 375_000, 100_000_000}} {
		var health ownerHealth
		var queued []*protocol.Report
		for now := tick; now < time.Minute; now += tick {
			committed := protocol.Offset(test.linkRate * now.Seconds())
			backlogBytes := streamRate*now.Seconds() - float64(committed)
			expected := backlogBytes / streamRate * 1000
			health.recordSample(rateSample{now, committed})
			if now%protocol.ReportInterval == 0 {
				queued = append(queued, &protocol.Report{AckedOffset: committed, Uplink: protocol.Uplink{BacklogBytes: uint64(backlogBytes), BacklogMilliseconds: uint64(expected)}})
			}
			for len(queued) > 0 && float64(committed-queued[0].AckedOffset) >= min(test.queueBytes, float64(queued[0].BacklogBytes)) {
				health.applyReport(queued[0], now)
				queued = queued[1:]
			}
			if health.report != nil {
				require.InDelta(t, expected, health.estimateBacklog(now, committed), 2000, "%s at %v", test.name, now)
			}
		}
		require.NotNil(t, health.report, test.name)
	}
}

// An encoder without write_times has no reason to send acked_offset.
func TestReportWithoutAckedOffsetIsDatedByItsArrival(t *testing.T) {
	var health ownerHealth
	var committed protocol.Offset
	for now := time.Second; now <= time.Minute; now += time.Second {
		committed += 750_000
		health.recordSample(rateSample{now, committed})
	}
	health.applyReport(&protocol.Report{Uplink: protocol.Uplink{BacklogBytes: 30_000, BacklogMilliseconds: 40}}, time.Minute)
	require.EqualValues(t, 40, health.estimateBacklog(time.Minute, committed))
	require.Zero(t, health.reportDelay)
}
