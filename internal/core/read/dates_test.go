package read_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// maxTimeLag is the documented limit of how far a chunk's time precedes its receipt.
const maxTimeLag = 5 * time.Second

// listSegments returns the retained segments, the open one included.
func (r *recorder) listSegments() (segments []read.SegmentRange) {
	snapshot := r.resolveSnapshot("d/1")
	sealed, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func([]record.Descriptor, error)) {
		e.Reads.ListSealedSegments(snapshot, snapshot.Record.SealedEnd, 1000, done)
	})
	require.NoError(r.t, err)
	for _, descriptor := range sealed {
		segments = append(segments, read.SegmentRange{Stream: streamName, Segment: descriptor, From: descriptor.Start, End: descriptor.End})
	}
	if open := snapshot.Record.Open; open != nil && open.Start < snapshot.CommittedOffset {
		segments = append(segments, read.SegmentRange{Stream: streamName, Segment: *open, From: open.Start, End: snapshot.CommittedOffset})
	}
	return segments
}

// readTimes returns the stored time of each retained chunk, once all that was sent is acked.
func (r *recorder) readTimes() (times []int64) {
	r.publisher.stopGenerating()
	for _, source := range r.listSegments() {
		for source.From < source.End {
			chunks, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func([]protocol.Chunk, error)) {
				var fetched []protocol.Chunk
				e.Reads.FetchChunks(source, read.PurposeRepair, func(piece []protocol.Chunk, _ func()) { fetched = append(fetched, piece...) }, func(err error) { done(fetched, err) })
			})
			require.NoError(r.t, err)
			for _, chunk := range chunks {
				times, source.From = append(times, chunk.Time), chunk.End()
			}
		}
	}
	return times
}

// requireStoredTimes requires times that ascend, and lie from maxLag before each recordedAt to maxDelay after it.
func (r *recorder) requireStoredTimes(maxLag, maxDelay time.Duration) {
	r.t.Helper()
	times := r.readTimes()
	require.Len(r.t, times, len(r.chunks))
	require.True(r.t, slices.IsSorted(times), "the times must ascend")
	for index, chunk := range r.chunks {
		require.WithinRange(r.t, time.UnixMilli(times[index]), chunk.recordedAt.Add(-maxLag-time.Millisecond), chunk.recordedAt.Add(maxDelay), "index=%d", index)
	}
}

// requireExactLookups compares lookups of the first and last time of each segment with a scan of all times.
func (r *recorder) requireExactLookups() {
	r.t.Helper()
	times := r.readTimes()
	for _, source := range r.listSegments() {
		first, last := times[source.From/chunkBytes], times[source.End/chunkBytes-1]
		for _, at := range []int64{first - 1, first, first + 1, last, last + 1} {
			index, isStored := slices.BinarySearch(times, at)
			require.EqualValues(r.t, index*chunkBytes, r.findEnd(time.UnixMilli(at), false).Offset, "end_time=%d", at)
			if isStored && r.sessionIndex == 0 {
				require.EqualValues(r.t, (index-index%keyframeChunkCount)*chunkBytes, r.findStart(time.UnixMilli(at)).Offset, "start_time=%d", at)
			}
		}
	}
}

func (r *recorder) requireLatestBroadcastStart() {
	r.t.Helper()
	r.RunFor(time.Second)
	broadcasts := r.resolveSnapshot("d/1").Record.GetHistory().Broadcasts
	latest := broadcasts[len(broadcasts)-1]
	require.Equal(r.t, r.readTimes()[latest.Start/chunkBytes], latest.StartedAt)
}

// addWrittenChunks adds count chunks that the publisher receives at once.
func (r *recorder) addWrittenChunks(count int) {
	for range count {
		r.addChunk(r.getTime())
	}
}

func (r *recorder) sleepFor(duration time.Duration) {
	r.RunFor(duration)
	r.addChunk(r.getTime())
}

// dropRemoteAppends leaves the next chunks of a/1 on one replica, from which a successor copies them as a tail.
func (r *recorder) dropRemoteAppends() {
	r.Network.Filter = func(packet world.Packet) world.Action {
		if _, isAppend := packet.Message.(*segment.Append); isAppend && packet.From.Node == "a/1" && packet.To != "a/1" {
			return world.Drop
		}
		return world.Deliver
	}
}

func TestTimesFollowACameraWhoseClockIsOff(t *testing.T) {
	testenv.SkipSlowTest(t)
	for percent, maxLag := range map[time.Duration]time.Duration{-16: maxTimeLag, -2: maxTimeLag, 0: 0, 2: 0, 15: 0} {
		t.Run(fmt.Sprint(int(percent)), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.clockError = chunkInterval * percent / 100
			r.recordFor(5*time.Minute, 1)
			r.publisher.endStream()
			r.requireStoredTimes(maxLag, time.Millisecond)
		})
	}
}

func TestShortStallOfTheInputKeepsItsTimestamps(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(2*time.Second, 1)
	r.RunFor(4 * time.Second)
	r.addWrittenChunks(40)
	r.recordFor(2*time.Second, 10)
	times := r.readTimes()
	for index := range times {
		require.Equal(t, times[0]+int64(index)*chunkInterval.Milliseconds(), times[index])
	}
}

func TestBacklogKeepsTheTimesOfItsWriteClock(t *testing.T) {
	for _, isRaw := range []bool{false, true} {
		t.Run(fmt.Sprint("is_raw=", isRaw), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.isRaw = isRaw
			for _, speed := range []float64{1, 0.5, 0, 1, 10} {
				r.recordFor(20*time.Second, speed)
			}
			r.requireStoredTimes(0, chunkInterval)
		})
	}
}

func TestReportedBacklogKeepsItsTimes(t *testing.T) {
	testenv.SkipSlowTest(t)
	r := &recorder{cluster: startCluster(t, 1), sendsReports: true}
	r.connectTo("a/1")
	for _, speed := range []float64{1, 0.97, 0.5, 1, 1.03, 1.5, 1} {
		r.recordFor(100*time.Second, speed)
	}
	r.requireStoredTimes(0, chunkInterval)
}

func TestReportedBacklogOfRawChunksIsSpreadOverItsBytes(t *testing.T) {
	for _, speed := range []float64{2, 1000} {
		t.Run(fmt.Sprint("speed=", speed), func(t *testing.T) {
			r := &recorder{cluster: startCluster(t, 1), isRaw: true, sendsReports: true}
			r.connectTo("a/1")
			r.recordFor(time.Minute, 0)
			r.sendReport()
			r.recordFor(70*time.Second, speed)
			r.requireStoredTimes(2*chunkInterval, protocol.ReportInterval) // The last chunks are in no report.
		})
	}
}

func TestWriteTimesDateABacklogWithoutAWriteClock(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1)}
	r.recordFor(30*time.Second, 0)
	r.sleepFor(10 * time.Minute)
	pause := r.chunks[len(r.chunks)-1]
	r.recordFor(30*time.Second, 0)
	getAge := func(chunk recordedChunk) uint64 { return uint64(r.getTime().Sub(chunk.recordedAt).Milliseconds()) }
	r.connectTo("a/1", protocol.WriteTime{AgeMilliseconds: getAge(r.chunks[0])}, protocol.WriteTime{Distance: pause.Offset, AgeMilliseconds: getAge(pause)})
	r.requireStoredTimes(0, 2*chunkInterval)
}

func TestBacklogOfAHelloDoesNotDateLaterRawChunks(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1), isRaw: true}
	r.addChunk(r.getTime())
	r.sleepFor(time.Minute)
	r.connectTo("a/1", protocol.WriteTime{AgeMilliseconds: 60_000})
	r.recordFor(3*time.Second, 10)
	r.requireStoredTimes(0, 5*chunkInterval)
}

func TestEpochFieldIsIgnoredWithoutAClockInTheHello(t *testing.T) {
	r := &recorder{cluster: startCluster(t, 1), isRaw: true}
	r.connectTo("a/1")
	for range 3 {
		r.sleepFor(time.Second)
		r.chunks[len(r.chunks)-1].Epoch = 7
		r.sendChunks(1)
	}
	r.requireStoredTimes(0, time.Millisecond)
}

func TestInputAfterASleepHasItsOwnTime(t *testing.T) {
	for name, interrupt := range map[string]func(*recorder){
		"end":    func(r *recorder) { r.publisher.endStream() },
		"sleep":  func(r *recorder) { r.sleepFor(25 * time.Second); r.recordFor(time.Second, 10) },
		"outage": func(r *recorder) { r.recordFor(9*time.Second, 0); r.connectTo("b/1") },
		"suspension": func(r *recorder) {
			r.RunFor(time.Second)
			current := r.publisher.connection
			current.node.Run(func() { current.owner.ApplyReport(&protocol.Report{IsIdle: true, AckedOffset: r.publisher.acked}) })
			r.sleepFor(10 * time.Second)
			r.recordFor(time.Second, 10)
		},
		"discontinuity": func(r *recorder) {
			r.timestamp = time.Hour
			r.addChunk(r.getTime())
			r.chunks[len(r.chunks)-1].Flags |= protocol.FlagDiscontinuity
			r.recordFor(time.Second, 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.recordFor(10*time.Second, 1)
			r.sleepFor(20 * time.Second)
			r.recordFor(time.Second, 1)
			interrupt(r)
			r.requireStoredTimes(0, chunkInterval)
		})
	}
}

func TestTimesOfADelayedInputNeverChange(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	for range 600 { // The input arrives at half of its speed, and then catches up.
		r.sleepFor(2 * chunkInterval)
		r.sendChunks(1)
	}
	before := r.readTimes()
	r.addWrittenChunks(600)
	r.recordFor(time.Minute, 10)
	r.GetNode("a/1").Crash()
	r.connectTo("b/1")
	r.recordFor(time.Second, 10)
	require.Equal(t, before, r.readTimes()[:len(before)])
	r.requireStoredTimes(maxTimeLag, chunkInterval)
}

func TestUploadIsDatedAtItsReceiptAndPrecedesTheNextSession(t *testing.T) {
	for _, sendsWriteClock := range []bool{false, true} {
		t.Run(fmt.Sprint("sends_write_clock=", sendsWriteClock), func(t *testing.T) {
			r := &recorder{cluster: startCluster(t, 1), sendsWriteClock: sendsWriteClock}
			r.connectTo("a/1")
			for range 4 {
				r.addWrittenChunks(150)
				r.sendChunks(150)
				r.publisher.stopGenerating()
				r.connectTo("a/1")
			}
			r.requireExactLookups()
			r.publisher.endStream()
			require.EqualValues(t, len(r.chunks)*chunkBytes, r.findEnd(r.getTime(), false).Offset)
			r.beginSession()
			r.connectTo("b/1")
			r.recordFor(2*time.Second, 1)
			r.requireStoredTimes(maxTimeLag, chunkInterval)
			require.EqualValues(t, r.sessionIndex*chunkBytes, r.findStart(time.UnixMilli(r.readTimes()[r.sessionIndex])).Offset)
		})
	}
}

func TestStartTimeSelectsTheFirstOfEqualTimesInSeveralSegments(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(3*time.Second, 1)
	writtenAt := r.getTime()
	for range 3 {
		for range 50 {
			r.addChunk(writtenAt)
		}
		r.sendChunks(50)
		r.publisher.stopGenerating()
		r.connectTo("b/1")
	}
	r.requireExactLookups()
}

func TestSessionThatBeganOfflineStartsItsBroadcastAtItsFirstChunk(t *testing.T) {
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
	r.connectTo("b/1")
	r.requireStoredTimes(0, chunkInterval)
	r.requireLatestBroadcastStart()
	r.requireExactLookups()
}

func TestSuccessorKeepsTheTimeAndTheStartOfALostOwner(t *testing.T) {
	for _, restartsReplicas := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts_replicas=", restartsReplicas), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.Network.Filter = func(packet world.Packet) world.Action {
				if fmt.Sprintf("%T", packet.Message) == "*lease.acceptRequest" && packet.From.Node == "a/1" {
					return world.Drop
				}
				return world.Deliver
			}
			r.recordFor(3*chunkInterval, 1)
			r.GetNode("a/1").Crash()
			for _, node := range r.Nodes {
				if restartsReplicas {
					node.Restart()
				}
			}
			r.Network.Filter = nil
			r.recordFor(20*time.Second, 0)
			r.connectTo("b/1")
			r.requireStoredTimes(0, time.Millisecond)
			r.requireLatestBroadcastStart()
		})
	}
}

func TestBacklogIsNotDatedBeforeThePreviousSession(t *testing.T) {
	for _, hasTail := range []bool{false, true} {
		t.Run(fmt.Sprint("has_tail=", hasTail), func(t *testing.T) {
			r := startRecorder(startCluster(t, 1))
			r.recordFor(3*time.Second, 1)
			if hasTail {
				r.RunFor(time.Second)
				r.dropRemoteAppends()
				r.recordFor(3*chunkInterval, 10)
			}
			r.beginSession()
			r.connectTo("b/1")
			require.EqualValues(t, r.sessionIndex*chunkBytes, r.publisher.acked)
			r.addChunk(r.getTime().Add(-time.Hour))
			r.sendChunks(1)
			times := r.readTimes()
			require.Equal(t, times[r.sessionIndex-1], times[r.sessionIndex])
			r.requireExactLookups()
		})
	}
}

func TestEverySegmentHasTheTimeOfThePrecedingChunk(t *testing.T) {
	r := startRecorder(startClusterWithOptions(t, 1, func(*world.Node) engine.Options {
		options := engine.DefaultOptions()
		options.Ingest.MaxSegmentAge = 2 * time.Second
		return options
	}))
	r.recordFor(5*time.Second, 1)
	r.connectTo("a/1")
	r.recordFor(time.Second, 10)
	r.dropRemoteAppends()
	r.recordFor(3*chunkInterval, 10)
	r.connectTo("b/1")
	r.recordFor(time.Second, 10)
	r.requireStoredTimes(0, time.Millisecond)
	times, segments := r.readTimes(), r.listSegments()
	require.GreaterOrEqual(t, len(segments), 5)
	for _, source := range segments[1:] {
		index := source.From/chunkBytes - 1
		require.Equal(t, record.ChunkTime{Time: times[index], Timestamp: r.chunks[index].Timestamp}, source.Segment.Preceding)
	}
	r.requireExactLookups()
}

func TestDeletionResetsTheMinimumTime(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(3*time.Second, 1)
	r.publisher.stopGenerating()
	_, err := awaitResult(r.cluster, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.DeleteStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	r.beginSession()
	writtenAt := r.getTime().Add(-time.Hour)
	r.addChunk(writtenAt)
	r.connectTo("b/1")
	require.InDelta(t, writtenAt.UnixMilli(), r.readTimes()[0], 1)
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

func TestTimesFollowAPublisherWhoseClockStopped(t *testing.T) {
	const sleepMilliseconds = 8000
	r := startRecorder(startCluster(t, 1))
	r.recordFor(5*time.Second, 1)
	r.RunFor(sleepMilliseconds * time.Millisecond)
	for range 100 {
		now, current := r.getTime(), r.publisher.connection
		report := &protocol.Report{AckedOffset: r.publisher.acked, ClockMilliseconds: r.convertToClock(now) - sleepMilliseconds}
		r.addChunk(now)
		r.chunks[len(r.chunks)-1].SetWriteClock(report.ClockMilliseconds)
		r.sendChunks(1)
		current.node.Run(func() { current.owner.ApplyReport(report) })
		r.RunFor(chunkInterval)
	}
	r.requireTimes(len(r.chunks)-70, 1)
}
