package read_test

import (
	"testing"
	"time"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

func TestKnownIssueDatesStayEarlyAfterAReportedClockStops(t *testing.T) {
	knownissue.ExpectFailure(t, "K542", "allowed is 2, but difference was")
	r := startRecorder(startCluster(t, 1))
	for second := range 30 {
		if second == 10 {
			r.RunFor(4 * time.Second)
			r.addChunk(r.getTime())
		}
		r.recordFor(time.Second, 2)
		report, current := &protocol.Report{AckedOffset: r.publisher.acked, ClockMilliseconds: uint64(1000 * (second + 1))}, r.publisher.connection
		current.node.Run(func() { current.owner.ApplyReport(report) })
	}
	r.requireTimes(0, 2)
}
