package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const keyframeChunkCount = 20

// recordedChunk has the true time of its recording.
type recordedChunk struct {
	protocol.Chunk
	recordedAt time.Time
}

// recorder is an encoder that records and sends in separate steps, over any number of sessions.
type recorder struct {
	*cluster
	publisher *publisher
	chunks    []recordedChunk
	// sessionIndex is that of the session's first chunk.
	sessionIndex int
	timestamp    time.Duration
	// isRaw omits flags and timestamps.
	isRaw bool
	// clockError is the media time that each chunk has too much.
	clockError time.Duration
	// sendsReports makes recordFor report the backlog every second.
	sendsReports bool
	// sendsWriteClock gives each chunk its recordedAt as the write clock.
	sendsWriteClock bool
}

func (r *recorder) convertToClock(at time.Time) uint64 {
	if !r.sendsWriteClock {
		return 0
	}
	return uint64(at.UnixMilli() - 123_456_789)
}

func (r *recorder) getTime() time.Time { return r.GetNode("e/1").Env.WallTime() }

func (r *recorder) beginSession() {
	r.publisher, r.sessionIndex, r.timestamp = nil, len(r.chunks), time.Second
}

// connectTo sends the backlog as fast as the node commits it.
func (r *recorder) connectTo(node topology.NodeID, writeTimes ...protocol.WriteTime) {
	if r.publisher == nil {
		state, err := awaitResult(r.cluster, node, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
			e.Ingest.CreateSession(streamName, func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
		})
		require.NoError(r.t, err)
		r.publisher = &publisher{cluster: r.cluster, stream: streamName, state: state, ackTimes: map[protocol.Offset]time.Duration{}}
	}
	p := r.publisher
	opened := &connection{publisher: p, node: r.GetNode(node)}
	p.attempt, p.connection = p.attempt+1, opened
	opened.node.Run(func() {
		hello := ingest.Hello{Stream: streamName, State: p.state, Attempt: p.attempt, AckedOffset: p.acked, WriteTimes: writeTimes}
		hello.ClockMilliseconds = r.convertToClock(r.getTime())
		opened.owner = r.engines[node].Ingest.Connect(hello, opened)
	})
	require.True(r.t, r.RunUntil(2*time.Second, func() bool { return opened.isOpen }))
	r.sendChunks(len(r.chunks))
}

func (r *recorder) sendChunks(maxCount int) {
	for ; maxCount > 0 && int(r.publisher.connection.nextOffset/chunkBytes) < len(r.chunks); maxCount-- {
		current := r.publisher.connection
		chunk := r.chunks[current.nextOffset/chunkBytes].Chunk
		current.nextOffset = chunk.End()
		current.node.Run(func() { current.owner.Write(chunk) })
	}
}

// recordUntil adds the chunks up to a time, which may lie in the future.
func (r *recorder) recordUntil(end time.Time) {
	next := r.getTime()
	if len(r.chunks) > r.sessionIndex {
		next = r.chunks[len(r.chunks)-1].recordedAt.Add(chunkInterval)
	}
	for ; !next.After(end); next = next.Add(chunkInterval) {
		r.addChunk(next)
	}
}

func (r *recorder) addChunk(recordedAt time.Time) {
	chunk := newChunk(protocol.Offset(len(r.chunks) * chunkBytes))
	chunk.SetWriteClock(r.convertToClock(recordedAt))
	if !r.isRaw {
		chunk.Timestamp, r.timestamp = r.timestamp, r.timestamp+chunkInterval+r.clockError
		if (len(r.chunks)-r.sessionIndex)%keyframeChunkCount == 0 {
			chunk.Flags = protocol.FlagKeyframe
		}
	}
	r.chunks = append(r.chunks, recordedChunk{chunk, recordedAt})
}

// recordFor sends at speed times real time, or slower if there is no backlog.
func (r *recorder) recordFor(duration time.Duration, speed float64) {
	for index := range duration / chunkInterval {
		r.recordUntil(r.getTime())
		r.sendChunks(int(speed*float64(index+1)) - int(speed*float64(index)))
		r.RunFor(chunkInterval)
		if r.sendsReports && speed > 0 && index*chunkInterval%protocol.ReportInterval == 0 {
			r.sendReport()
		}
	}
}

func (r *recorder) sendReport() {
	report, current := &protocol.Report{AckedOffset: r.publisher.acked}, r.publisher.connection
	if index := int(report.AckedOffset / chunkBytes); index < len(r.chunks) {
		report.BacklogMilliseconds = uint64(r.getTime().Sub(r.chunks[index].recordedAt).Milliseconds())
		report.BacklogBytes = uint64((len(r.chunks) - index) * chunkBytes)
	}
	current.node.Run(func() { current.owner.ApplyReport(report) })
}

func (r *recorder) findStart(at time.Time) read.Position {
	position, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func(read.Position, error)) { e.Reads.FindStartTime(streamName, at, done) })
	require.NoError(r.t, err)
	return position
}

func (r *recorder) findEnd(at time.Time, roundsUp bool) read.Position {
	position, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func(read.Position, error)) {
		e.Reads.FindEndTime(streamName, at, roundsUp, done)
	})
	require.NoError(r.t, err)
	return position
}

func (r *recorder) findLatestKeyframe() int {
	position, err := awaitResult(r.cluster, "d/1", func(e *engine.Engine, done func(read.Position, error)) { e.Reads.FindLatestKeyframe(streamName, done) })
	require.NoError(r.t, err)
	return int(position.Offset / chunkBytes)
}

// requireTimes looks up a sample of the chunks from firstIndex, and allows an error of tolerance chunks.
func (r *recorder) requireTimes(firstIndex int, tolerance float64) {
	r.t.Helper()
	r.publisher.stopGenerating()
	for index := firstIndex; index < len(r.chunks); index += 1 + r.Random.IntN(1+len(r.chunks)/15) {
		require.InDelta(r.t, index, int(r.findEnd(r.chunks[index].recordedAt, false).Offset/chunkBytes), tolerance)
	}
}

func startRecorder(c *cluster) *recorder {
	r := &recorder{cluster: c, sendsWriteClock: true}
	r.connectTo("a/1")
	return r
}

func TestLookupsRoundToKeyframesAndSkipGaps(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	require.Equal(t, read.Position{IsPending: true}, r.findStart(r.getTime()))
	r.recordFor(4500*time.Millisecond, 1)
	r.publisher.endStream()
	r.RunFor(time.Minute)
	inGap := r.getTime().Add(-30 * time.Second)
	require.Equal(t, read.Position{Offset: 45 * chunkBytes}, r.findStart(inGap))
	require.Equal(t, 40, r.findLatestKeyframe())
	r.beginSession()
	r.connectTo("b/1")
	require.Equal(t, 45, r.findLatestKeyframe())
	r.recordFor(3*time.Second, 1)
	r.publisher.stopGenerating()

	require.Equal(t, 65, r.findLatestKeyframe())
	getTime := func(index int) time.Time { return r.chunks[index].recordedAt.Add(chunkInterval / 2) }
	for at, expected := range map[time.Time][3]protocol.Offset{
		time.Unix(0, 0): {0, 0, 0}, getTime(0): {0, 1, 20}, getTime(39): {20, 40, 40}, getTime(44): {40, 45, 45}, inGap: {45, 45, 45}, getTime(50): {45, 51, 65},
	} {
		require.Equal(t, expected, [3]protocol.Offset{r.findStart(at).Offset / chunkBytes, r.findEnd(at, false).Offset / chunkBytes, r.findEnd(at, true).Offset / chunkBytes}, at)
	}
	require.Equal(t, read.Position{Offset: 75 * chunkBytes, IsPending: true, Remaining: time.Hour}, r.findEnd(r.chunks[74].recordedAt.Add(time.Hour), false))
}

func TestTimesSurviveRandomReconnectsAndBacklogs(t *testing.T) {
	testenv.SkipSlowTest(t)
	runSeeds(t, 1, func(_ *testing.T, c *cluster) {
		r := startRecorder(c)
		for range 12 {
			r.recordFor(time.Second+c.DrawDuration(5*time.Second), 10)
			if c.DrawBool(0.2) {
				r.publisher.endStream()
				r.beginSession()
			} else {
				r.recordFor(c.DrawDuration(20*time.Second), 0)
			}
			r.connectTo(c.Nodes[c.Random.IntN(len(c.Nodes))].ID)
		}
		r.requireTimes(0, 1)
	})
}

func TestSlowUplinkKeepsItsTimesAndAPauseIsCorrected(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.recordFor(150*time.Second, 0.8)
	r.recordFor(10*time.Second, 10)
	r.requireTimes(0, 1)

	r.RunFor(20 * time.Second)
	r.addChunk(r.getTime()) // Its timestamp does not show the pause.
	r.recordFor(time.Second, 1)
	r.requireTimes(0, 1)
	r.requireTimes(len(r.chunks)-12, 1)
}

func TestOneWrongClockDatesNoChunk(t *testing.T) {
	c := startCluster(t, 1)
	c.GetNode("a/1").JumpWallClock(24 * time.Hour)
	r := startRecorder(c)
	r.recordFor(5*time.Second, 1)
	r.requireTimes(0, 2)
}

func TestStreamWithoutTimestampsHasItsArrivalTimes(t *testing.T) {
	r := startRecorder(startCluster(t, 1))
	r.isRaw = true
	for range 3 {
		r.addChunk(r.getTime())
		r.recordFor(3*time.Second, 1)
		r.RunFor(20 * time.Second)
	}
	require.Equal(t, len(r.chunks), r.findLatestKeyframe())
	r.publisher.endStream()
	r.requireTimes(0, 1)
	require.EqualValues(t, 30*chunkBytes, r.findStart(r.chunks[30].recordedAt.Add(-5*time.Second)).Offset)
}

func TestLookupCostIsLogarithmic(t *testing.T) {
	testenv.SkipSlowTest(t)
	r := startRecorder(startCluster(t, 1))
	roundTrips := map[int]int{}
	for segmentCount := 1; segmentCount <= 1024; segmentCount++ {
		r.recordFor(chunkInterval, 100)
		r.publisher.stopGenerating()
		r.RunFor(2 * chunkInterval)
		r.connectTo(topology.NodeID(fmt.Sprintf("%c/1", 'a'+segmentCount%3)))
		if segmentCount == 32 || segmentCount == 1024 {
			startedAt, index := r.Now(), len(r.chunks)/3
			require.EqualValues(t, (index-index%keyframeChunkCount)*chunkBytes, r.findStart(r.chunks[index].recordedAt).Offset)
			roundTrips[segmentCount] = int((r.Now() - startedAt) / (2 * maxLatency))
		}
	}
	t.Logf("round trips by segment count: %v", roundTrips)
	require.LessOrEqual(t, roundTrips[1024], roundTrips[32]+2*5, "each doubling may add a descriptor read and a header read")
}
