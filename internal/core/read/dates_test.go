package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestDatesFollowACameraWhoseClockIsOff(t *testing.T) {
	for _, test := range []struct {
		percent         time.Duration
		sendsReports    bool
		toleranceChunks float64
	}{{-2, true, 25}, {-16, true, 40}, {2, true, 10}, {15, true, 15}, {-2, false, 40}, {2, false, 20}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.clockError, r.sendsReports = chunkInterval*test.percent/100, test.sendsReports
			r.recordFor(7*time.Minute, 1)
			r.requireTimes(0, test.toleranceChunks)
		})
	}
}

func TestReportedBacklogKeepsItsTimes(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.sendsReports = true
	for _, speed := range []float64{1, 0.97, 0.5, 1, 1.03, 1.5, 1} {
		r.recordFor(100*time.Second, speed)
	}
	r.requireTimes(0, 1)
}

func TestSleepShiftsNoDate(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.sendsReports = true
	r.recordFor(10*time.Second, 1)
	r.RunFor(20 * time.Second)
	r.addChunk(r.getTime())
	r.recordFor(8*time.Second, 1)
	r.requireTimes(0, 2)

	r.recordFor(30*time.Second, 0)
	r.RunFor(time.Hour)
	r.addChunk(r.getTime())
	distance := r.chunks[len(r.chunks)-1].Offset - r.publisher.acked
	r.recordFor(30*time.Second, 0)
	r.connectTo("b/1", protocol.WriteTime{Distance: distance, AgeMilliseconds: 30_000, FollowsPause: true})
	r.requireTimes(0, 2)
}

func TestSessionStartsAfterTheDatesOfThePreviousOne(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.sendsReports = true
	r.sendReport()
	r.requireNoOverlapAfterABurst(0)
	r.recordFor(time.Minute, 10)
	r.requireTimes(len(r.chunks)-300, 8)
}

func TestUnreportedBacklogDoesNotDelayTheNextSession(t *testing.T) {
	for _, connectedDuration := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(connectedDuration.String(), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.recordFor(1800*time.Millisecond, 0)
			r.recordFor(connectedDuration, 10)
			r.publisher.endStream()
			r.beginSession()
			r.connectTo("b/1")
			r.recordFor(5*time.Second, 1)
			r.requireTimes(r.sessionIndex+1, 1)
		})
	}
}

func TestChunkHasItsTimeBeforeItsAnchorIsRecorded(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.RunFor(time.Second)
	r.Network.Filter = func(packet world.Packet) world.Action {
		if fmt.Sprintf("%T", packet.Message) == "*lease.acceptRequest" {
			return world.Drop
		}
		return world.Deliver
	}
	r.recordFor(300*time.Millisecond, 1)
	snapshot, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func(read.Snapshot, error)) { e.Egress.ResolveSnapshot(streamName, done) })
	require.NoError(t, err)
	require.Positive(t, snapshot.CommittedOffset)
	require.Empty(t, snapshot.Record.GetHistory().Broadcasts, "the version with the first anchor must not be chosen")
	require.Len(t, snapshot.Record.Anchors, 1)
	require.InDelta(t, r.chunks[0].recordedAt.UnixMilli(), snapshot.Record.Anchors[0].Time, 10)
}

func TestEndOfThePreviousBroadcastDoesNotDateAnOfflineStart(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(3*time.Second, 1)
	r.publisher.stopGenerating()
	r.beginSession()
	r.recordFor(30*time.Second, 0)
	_, err := awaitResult(r.cluster, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.EndStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	r.recordFor(10*time.Second, 0)
	r.connectTo("b/1", protocol.WriteTime{AgeMilliseconds: uint64(r.getTime().Sub(r.chunks[r.sessionIndex].recordedAt).Milliseconds())})
	r.requireTimes(0, 2)
}

func TestChunkOfALostOwnerKeepsItsTime(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.addChunk(r.getTime())
	r.sendChunks(1)
	r.RunFor(15 * time.Millisecond)
	r.GetNode("a/1").Crash()
	r.recordFor(20*time.Second, 0)
	r.connectTo("b/1")
	require.EqualValues(t, chunkBytes, r.publisher.acked, "the successor recovers the first chunk")
	r.requireTimes(0, 1)
}

func TestSessionWhoseAnchorIsLostIsNotDatedByItsPredecessor(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(3*time.Second, 1)
	r.RunFor(time.Second)
	r.Network.Filter = func(packet world.Packet) world.Action {
		if _, isAppend := packet.Message.(*segment.Append); isAppend && packet.From.Node == "a/1" && packet.To != "a/1" {
			return world.Drop
		}
		return dropAnchorNotice(packet)
	}
	r.addChunk(r.getTime()) // The next session inherits it as a tail.
	r.sendChunks(1)
	r.beginSession()
	r.timestamp = 20 * time.Hour
	r.connectTo("b/1")
	require.EqualValues(t, r.sessionIndex*chunkBytes, r.publisher.acked)
	r.addChunk(r.getTime())
	r.sendChunks(1)
	r.RunFor(15 * time.Millisecond)
	r.GetNode("b/1").Crash()
	for range 2 {
		r.connectTo("c/1")
		r.recordFor(4*time.Second, 10)
	}
	r.requireTimes(r.sessionIndex+20, 10)
}

func dropAnchorNotice(packet world.Packet) world.Action {
	if _, isNotice := packet.Message.(*segment.AnchorNotice); isNotice {
		return world.Drop
	}
	return world.Deliver
}

func TestStartJustAfterABroadcastGivesTheNextMedia(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(3*time.Second, 1)
	r.publisher.endStream()
	at, expected := r.chunks[len(r.chunks)-1].recordedAt.Add(6*chunkInterval), r.publisher.acked
	require.Equal(t, expected, r.findStart(at).Offset)
	r.RunFor(3 * time.Second)
	r.beginSession()
	r.connectTo("b/1")
	require.Equal(t, expected, r.findStart(at).Offset)
	r.recordFor(time.Second, 1)
	require.Equal(t, expected, r.findStart(at).Offset)
}

func TestTablesBeforeTheFirstFrameDoNotDateIt(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.addChunk(r.getTime())
	r.chunks[0].Flags, r.timestamp = protocol.FlagDiscontinuity, 30*time.Second
	r.recordFor(5*time.Second, 1)
	r.requireTimes(1, 1)
}

func TestBacklogOfManyDiscontinuitiesKeepsItsTimesInTransit(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	applyReport := func(sentAt time.Time, times ...protocol.WriteTime) {
		current := r.publisher.connection
		current.node.Run(func() {
			current.owner.ApplyReport(&protocol.Report{WriteTimes: times, ClockMilliseconds: uint64(sentAt.UnixMilli())})
		})
	}
	applyReport(r.getTime())
	r.recordFor(2*time.Minute, 0)
	for index := 0; index < len(r.chunks); index += 30 {
		r.chunks[index].Flags |= protocol.FlagDiscontinuity
		applyReport(r.chunks[index].recordedAt, protocol.WriteTime{Distance: r.chunks[index].Offset})
	}
	r.RunFor(10 * time.Second)
	r.sendChunks(len(r.chunks))
	r.requireTimes(0, 1)
}

func TestDelayedFirstReportKeepsTheWriteTimeOfTheHello(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1)}
	r.connectTo("a/1", protocol.WriteTime{AgeMilliseconds: 10_000})
	r.addChunk(r.getTime().Add(-10 * time.Second))
	r.recordFor(4*time.Second, 0)
	current := r.publisher.connection
	for range 2 {
		current.node.Run(func() {
			current.owner.ApplyReport(&protocol.Report{WriteTimes: []protocol.WriteTime{{AgeMilliseconds: 10_000}}, ClockMilliseconds: 1})
		})
	}
	r.sendChunks(len(r.chunks))
	r.requireTimes(0, 5) // The Hello precedes the end of connectTo by 3 chunks.
}

func TestHelloWithWriteTimesDelaysTheNextSessionLikeAReport(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1)}
	r.connectTo("a/1", protocol.WriteTime{Distance: chunkBytes})
	r.requireNoOverlapAfterABurst(3 * time.Second)
}

func TestReportingSessionThatIsAheadDelaysTheNextOne(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.sendReport()
	r.requireNoOverlapAfterABurst(3 * time.Second)
}

const overlapMessage = "count of chunks before a time of the first session"

// requireNoOverlapAfterABurst continues in real time for liveDuration after the burst.
func (r *recorder) requireNoOverlapAfterABurst(liveDuration time.Duration) {
	for remaining := liveDuration; remaining >= 0; remaining -= chunkInterval {
		r.recordUntil(r.getTime().Add(1800 * time.Millisecond))
		r.sendChunks(len(r.chunks))
		r.RunFor(min(remaining, chunkInterval))
	}
	r.publisher.endStream()
	r.beginSession()
	r.connectTo("b/1")
	r.recordFor(2*time.Second, 1)
	for index, chunk := range r.chunks[:r.sessionIndex] {
		require.InDelta(r.t, index, int(r.findEnd(chunk.recordedAt, false).Offset/chunkBytes), 1, overlapMessage)
	}
}

func TestDatesFollowAPublisherWhoseReportedClockStopped(t *testing.T) {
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

func TestDelayedInputOfAnIdlePublisherKeepsItsTimes(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	applyReport := func(report protocol.Report) {
		current := r.publisher.connection
		report.AckedOffset = r.publisher.acked
		current.node.Run(func() { current.owner.ApplyReport(&report) })
	}
	r.recordFor(3*time.Second, 2)
	r.recordFor(6*time.Second, 0)
	applyReport(protocol.Report{IsIdle: true})
	r.recordFor(3*time.Second, 0)
	applyReport(protocol.Report{WriteTimes: []protocol.WriteTime{{}}})
	r.sendChunks(len(r.chunks))
	r.requireTimes(0, 1)
}

func TestCatchUpRevokesTheCorrectionsOfADelay(t *testing.T) {
	for _, duration := range []time.Duration{40 * time.Second, 2 * time.Minute} { // T5 defers those of the first.
		t.Run(duration.String(), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.sendReport() // An agent has no backlog while the link from its encoder is slow.
			r.recordFor(duration, 0.75)
			r.recordFor(duration/10, 5)
			r.requireTimes(0, 8)
			r.GetNode("a/1").Crash()
			r.connectTo("b/1")
			r.recordFor(4*time.Second, 5)
			r.requireTimes(0, 8)
		})
	}
}

func TestDelayThatIsSealedBeforeItsCatchUpKeepsItsTimes(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.sendReport()
	r.recordFor(time.Minute, 0.75)
	r.connectTo("b/1")
	r.recordFor(6*time.Second, 5)
	r.requireTimes(0, 1)
}

func TestSlowClockIsCorrectedWithoutADeferral(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.clockError, r.sendsReports = -chunkInterval*4/100, true
	r.recordFor(100*time.Second, 1)
	r.requireTimes(0, 25)
}

func TestFastClockAndTimestampGapKeepTheCorrectionOfASleep(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.clockError, r.sendsReports = chunkInterval*3/100, true
	r.recordFor(10*time.Second, 1)
	r.RunFor(time.Minute)
	r.addChunk(r.getTime())
	r.recordFor(2*time.Minute, 1)
	r.timestamp += 30 * time.Second
	r.recordFor(time.Second, 1)
	r.chunks = r.chunks[:len(r.chunks)-20]
	r.requireTimes(0, 12)
}

func TestSleepThatFollowsAnUncorrectedDriftIsCorrectedFromItsEnd(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.clockError, r.sendsReports = -chunkInterval*16/100, true
	r.recordFor(20*time.Second, 1)
	r.RunFor(20 * time.Second)
	index := len(r.chunks)
	r.addChunk(r.getTime())
	r.clockError = 0
	r.recordFor(12*time.Second, 1)
	r.requireTimes(index, 2)
}

func TestGrowingBacklogIsSealedWithItsTimes(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(150*time.Second, 0.8)
	r.connectTo("b/1")
	r.requireTimes(0, 1)
}

func TestSleepIsCorrectedBeforeItsWindowsAreInterrupted(t *testing.T) {
	sleep := func(r *recorder, duration time.Duration) {
		r.RunFor(duration)
		r.addChunk(r.getTime())
	}
	for name, interrupt := range map[string]func(*recorder){
		"end":           func(r *recorder) { r.publisher.endStream() },
		"longer sleep":  func(r *recorder) { sleep(r, 25*time.Second); r.recordFor(12*time.Second, 1) },
		"shorter sleep": func(r *recorder) { sleep(r, 4*time.Second); r.recordFor(12*time.Second, 1) },
		"suspension": func(r *recorder) {
			r.RunFor(time.Second)
			current := r.publisher.connection
			current.node.Run(func() { current.owner.ApplyReport(&protocol.Report{IsIdle: true, AckedOffset: r.publisher.acked}) })
			r.RunFor(time.Second)
		},
		"discontinuity": func(r *recorder) {
			r.timestamp = time.Hour
			r.addChunk(r.getTime())
			r.chunks[len(r.chunks)-1].Flags |= protocol.FlagDiscontinuity
			r.recordFor(time.Second, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.sendsReports = true
			r.recordFor(10*time.Second, 1)
			sleep(r, 20*time.Second)
			r.recordFor(4*time.Second, 1)
			interrupt(r)
			r.requireTimes(0, 2)
		})
	}
}

func TestStallIsNoPauseAtTheEndOfASession(t *testing.T) {
	for name, test := range map[string]struct {
		speed                          float64
		reportsNoBacklog, sendsReports bool
	}{"catch-up": {1.1, true, false}, "growing delay": {0.9, true, false}, "reported backlog": {1, true, true}, "unknown backlog": {1, false, false}} {
		t.Run(name, func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			if r.sendsReports = test.sendsReports; test.reportsNoBacklog {
				r.sendReport()
			}
			r.recordFor(10*time.Second, 1)
			r.recordFor(8*time.Second, 0)
			r.recordFor(4*time.Second, test.speed)
			r.chunks = r.chunks[:r.publisher.connection.nextOffset/chunkBytes]
			r.RunFor(time.Second)
			r.sendReport() // The backlog ends with the input.
			r.publisher.endStream()
			r.requireTimes(0, 2)
		})
	}
}
