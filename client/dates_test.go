package client

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

var dateSeedCount = flag.Uint64("date-seeds", 12, "number of seeds for each source in TestDatesSurviveRandomFaults")

const (
	frameInterval = 100 * time.Millisecond
	// The speed of a link is in frames per frameInterval.
	healthySpeed = 8
	// maxFramesInTransit is the size of the uplink's socket buffers.
	maxFramesInTransit = 20
)

// sourceKind is the route of a camera's frames to a node.
type sourceKind string

const (
	// sourceAgent reports when it is idle.
	sourceAgent sourceKind = "agent"
	// sourcePipe and sourceSpool block their input when their buffer is full.
	sourcePipe  sourceKind = "pipe"
	sourceSpool sourceKind = "spool"
	sourceRTMP  sourceKind = "rtmp"
	// sourceRTMPS is a direct encoder without ingest.Hello.IsLinkIdle.
	sourceRTMPS sourceKind = "rtmps"
)

// dateSimulation passes a camera's frames through an input link, a Publisher and an uplink to simulated
// nodes. It replaces the Publisher's connections. Each frame is a chunk of one byte, so its offset is its index.
type dateSimulation struct {
	t       *testing.T
	kind    sourceKind
	random  *rand.Rand
	world   *world.World
	engines map[*world.Node]*engine.Engine

	frames      []protocol.Chunk
	recordTimes []time.Time
	// timestampStep differs from frameInterval by the error of the camera's clock.
	timestampStep time.Duration
	isAsleep      bool

	input, uplink  frameLink
	writtenCount   int
	writeResult    chan error
	publisher      *Publisher
	spoolDirectory string

	hello      ingest.Hello
	connection *simulatedConnection
}

type frameLink struct{ speed, credit float64 }

// countFrames returns the capacity of the next frameInterval.
func (l *frameLink) countFrames() int {
	count := int(l.credit + l.speed)
	l.credit += l.speed - float64(count)
	return count
}

// simulatedConnection implements ingest.Encoder.
type simulatedConnection struct {
	node             *world.Node
	owner            *ingest.Owner
	attempt          *attempt
	state            ingest.ResumeState
	sent, committed  protocol.Offset
	inTransit        []protocol.Frame
	isOpen, isClosed bool
}

func (c *simulatedConnection) Resume(state ingest.ResumeState, committed protocol.Offset) {
	c.state, c.sent, c.committed, c.isOpen = state, committed, committed, true
}
func (c *simulatedConnection) Ack(committed protocol.Offset)        { c.committed = committed }
func (c *simulatedConnection) UpdateState(state ingest.ResumeState) { c.state = state }
func (c *simulatedConnection) Close(error)                          { c.isOpen, c.isClosed = false, true }

func startDateSimulation(t *testing.T, kind sourceKind, seed uint64) *dateSimulation {
	s := &dateSimulation{t: t, kind: kind, random: rand.New(rand.NewPCG(seed, 0)), engines: map[*world.Node]*engine.Engine{}, timestampStep: frameInterval}
	s.input.speed, s.uplink.speed = healthySpeed, healthySpeed
	options := engine.DefaultOptions()
	options.Ingest.MaxSegmentAge = time.Hour // See TestKnownIssueSealedSegmentKeepsTheDelayOfItsInput.
	s.world = world.New(world.Config{Seed: seed, Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, options)
		require.NoError(t, err)
		s.engines[node] = started
	}})
	s.world.RunFor(5 * time.Second)
	s.hello = ingest.Hello{Stream: "news", CannotResend: kind == sourceRTMP || kind == sourceRTMPS}
	node := s.world.Nodes[0]
	node.Run(func() {
		s.engines[node].Ingest.CreateSession("news", func(state ingest.ResumeState, _ record.Record, err error) {
			require.NoError(t, err)
			s.connection = &simulatedConnection{state: state}
		})
	})
	require.True(t, s.world.RunUntil(time.Second, func() bool { return s.connection != nil }))
	if kind == sourceSpool {
		s.spoolDirectory = t.TempDir()
	}
	if kind == sourceRTMP {
		s.hello.IsLinkIdle = func() bool { return s.uplink.speed > 1 && len(s.connection.inTransit) == 0 }
	} else if kind != sourceRTMPS {
		s.startPublisher()
	}
	s.reconnectUplink()
	return s
}

func (s *dateSimulation) startPublisher() {
	options := PublisherOptions{SpoolDirectory: s.spoolDirectory}
	options.MaxBufferBytes = int64(map[sourceKind]time.Duration{sourcePipe: 20 * time.Second, sourceSpool: time.Minute}[s.kind] / frameInterval)
	files := osFileSystem
	files.sync = func(*os.File) error { return nil }
	files.write = func(file *os.File, data []byte, offset int64) error {
		err := osFileSystem.write(file, data, offset)
		_ = os.Chtimes(file.Name(), time.Time{}, time.Now()) // The kernel does not use the virtual clock.
		return err
	}
	config := Config{Resolve: func(ctx context.Context) ([]Endpoint, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	publisher, err := newPublisher(config, "news", options, files)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = publisher.Close() })
	if s.publisher = publisher; s.kind != sourcePipe {
		publisher.ExpectContinuousInput()
	}
}

func (s *dateSimulation) reconnectUplink() {
	s.hello.State, s.hello.Attempt = s.connection.state, s.hello.Attempt+1
	if p := s.publisher; p != nil {
		p.mutex.Lock()
		s.hello.WriteTimes, s.hello.IsIdle = p.listWriteTimes(), p.isIdle()
		p.mutex.Unlock()
	}
	node := s.world.Nodes[s.random.IntN(len(s.world.Nodes))]
	c := &simulatedConnection{node: node, state: s.hello.State, attempt: &attempt{publisher: s.publisher, startedAt: readClock()}}
	s.connection = c
	node.Run(func() { c.owner = s.engines[node].Ingest.Connect(s.hello, c) })
}

func (s *dateSimulation) runFor(duration time.Duration) {
	for range duration / frameInterval {
		s.recordFrame()
		s.writeFrames()
		if s.connection.isOpen {
			s.sendFrames()
			s.deliverFrames()
		}
		s.world.RunFor(frameInterval)
		time.Sleep(frameInterval)
		require.False(s.t, s.connection.isClosed)
	}
}

func (s *dateSimulation) recordFrame() {
	if s.isAsleep {
		return
	}
	frame := protocol.NewChunk(protocol.Offset(len(s.frames)), []byte{1})
	frame.Timestamp, frame.Flags = time.Second+time.Duration(len(s.frames))*s.timestampStep, protocol.FlagKeyframe
	s.frames, s.recordTimes = append(s.frames, frame), append(s.recordTimes, s.world.WallTime())
}

func (s *dateSimulation) writeFrames() {
	synctest.Wait()
	for range min(max(s.input.countFrames(), len(s.writeResult)), len(s.frames)-s.writtenCount) {
		if s.publisher != nil && !s.tryWrite(s.frames[s.writtenCount]) {
			return
		}
		s.writtenCount++
	}
}

// tryWrite starts a write unless one is blocked, and reports whether it has returned.
func (s *dateSimulation) tryWrite(frame protocol.Chunk) bool {
	if s.writeResult == nil {
		p, result := s.publisher, make(chan error, 1)
		s.writeResult = result
		go func() { result <- p.WriteChunk(s.t.Context(), frame.Payload, frame.Timestamp, frame.Flags) }()
	}
	if synctest.Wait(); len(s.writeResult) == 0 {
		return false
	}
	require.NoError(s.t, <-s.writeResult)
	s.writeResult = nil
	return true
}

// sendFrames applies the acks, and adds frames and reports to the uplink as an attempt does.
func (s *dateSimulation) sendFrames() {
	c, p := s.connection, s.publisher
	if s.hello.AckedOffset = c.committed; p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if c.committed > p.session.AckedOffset {
			p.applyAck(c.committed)
		}
		if now := s.world.Now(); c.attempt.isReportDue(now) {
			c.attempt.reportedAt, c.attempt.hasReportedIdle = now, p.isIdle()
			c.inTransit = append(c.inTransit, c.attempt.createReport())
		}
	}
	for ; int(c.sent) < s.writtenCount && c.sent < c.committed+maxFramesInTransit; c.sent++ {
		if p != nil && p.hasMark(c.sent) {
			report := c.attempt.createReport()
			report.WriteTimes = p.listWriteTimesWithMark(c.sent)
			c.inTransit = append(c.inTransit, report)
		}
		c.inTransit = append(c.inTransit, &s.frames[c.sent])
	}
}

func (s *dateSimulation) deliverFrames() {
	c := s.connection
	for capacity := s.uplink.countFrames(); len(c.inTransit) > 0 && s.uplink.speed > 0; c.inTransit = c.inTransit[1:] {
		switch frame := c.inTransit[0].(type) {
		case *protocol.Report:
			c.node.Run(func() { c.owner.ApplyReport(frame) })
		case *protocol.Chunk:
			if capacity--; capacity < 0 {
				return
			}
			c.node.Run(func() { c.owner.Write(*frame) })
		}
	}
}

// clearBacklog ends every fault, and continues for a few seconds after the links have delivered their backlogs.
func (s *dateSimulation) clearBacklog() {
	speed := []float64{1.3, 2, healthySpeed}[s.random.IntN(3)]
	s.t.Logf("frame=%d: recovery at speed=%v", len(s.frames), speed)
	s.isAsleep, s.input.speed, s.uplink.speed = false, max(s.input.speed, speed), max(s.uplink.speed, speed)
	for int(s.connection.committed) < len(s.frames)-2 {
		s.runFor(time.Second)
	}
	s.input.speed, s.uplink.speed = healthySpeed, healthySpeed
	s.runFor(s.drawDuration(time.Second, 10*time.Second))
}

func (s *dateSimulation) drawDuration(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)))
}

func (s *dateSimulation) limitLink(link *frameLink, speed float64, maxDuration time.Duration) {
	s.t.Logf("frame=%d: speed=%v, is_uplink=%v", len(s.frames), speed, link == &s.uplink)
	link.speed = speed
	s.runFor(s.drawDuration(time.Second, maxDuration))
}

// interruptUplink reconnects after an outage, in which a publisher with a spool restarts.
func (s *dateSimulation) interruptUplink(maxDuration time.Duration) {
	s.limitLink(&s.uplink, 0, maxDuration)
	s.t.Logf("frame=%d: reconnect", len(s.frames))
	if s.kind == sourceSpool {
		require.NoError(s.t, s.publisher.Close())
		s.startPublisher()
	}
	s.reconnectUplink()
}

func (s *dateSimulation) injectRandomFault() {
	input := &s.input
	if s.publisher == nil {
		input = &s.uplink
	}
	uplinkSpeed := []float64{0.03, 0.5, 0.75, 0.97, 1, 1.03}[s.random.IntN(6)]
	switch s.random.IntN(6) {
	case 0:
		s.limitLink(input, 0, 30*time.Second)
	case 1:
		s.limitLink(input, 0, 30*time.Second)
		input.speed = healthySpeed
		s.interruptUplink(10 * time.Second)
	case 2:
		s.limitLink(input, 0.75, 45*time.Second)
	case 3:
		s.limitLink(&s.uplink, uplinkSpeed, 100*time.Second)
	case 4:
		s.interruptUplink(40 * time.Second)
		s.limitLink(&s.uplink, uplinkSpeed, 100*time.Second)
	case 5:
		s.t.Logf("frame=%d: sleep", len(s.frames))
		s.isAsleep = true
		s.runFor(s.drawDuration(4*time.Second, 30*time.Second))
		s.isAsleep = false
		s.runFor(31 * time.Second) // The correction for a direct encoder takes 30 s.
	}
	s.clearBacklog()
}

// measureDateError ends the stream, and returns the largest difference of a frame's date from the time of its recording.
func (s *dateSimulation) measureDateError() time.Duration {
	c := s.connection
	c.node.Run(c.owner.End)
	s.world.RunFor(5 * time.Second)
	var segments []record.Descriptor
	c.node.Run(func() {
		egress := s.engines[c.node].Egress
		egress.ResolveSnapshot("news", func(snapshot read.Snapshot, err error) {
			require.NoError(s.t, err)
			egress.ListSealedSegments(snapshot, snapshot.CommittedOffset, 100, func(listed []record.Descriptor, err error) {
				require.NoError(s.t, err)
				segments = listed
			})
		})
	})
	require.True(s.t, s.world.RunUntil(5*time.Second, func() bool { return segments != nil }))
	var dates []int64
	for _, segment := range segments {
		var headers []protocol.ChunkHeader
		for _, frame := range s.frames[segment.Start:segment.End] {
			headers = append(headers, frame.ChunkHeader)
		}
		dates = append(dates, segment.GetTimeline().ComputeTimes(headers)...)
		for _, anchor := range segment.Anchors {
			s.t.Logf("segment_start=%d: anchor at frame=%d has error_ms=%d", segment.Start, anchor.Offset, anchor.Time-s.recordTimes[anchor.Offset].UnixMilli())
		}
	}
	require.Equal(s.t, len(s.frames), len(dates), "count of sealed frames")
	worstIndex, worstError := 0, time.Duration(0)
	for index, date := range dates {
		if dateError := time.UnixMilli(date).Sub(s.recordTimes[index]); dateError.Abs() > worstError.Abs() {
			worstIndex, worstError = index, dateError
		}
	}
	s.t.Logf("largest error of a date: frame=%d, error=%v", worstIndex, worstError)
	return worstError.Abs()
}

func TestDatesSurviveRandomFaults(t *testing.T) {
	for _, kind := range []sourceKind{sourceAgent, sourcePipe, sourceSpool, sourceRTMP, sourceRTMPS} {
		for seed := range *dateSeedCount {
			t.Run(fmt.Sprintf("%s/%d", kind, seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s, driftPercent := startDateSimulation(t, kind, seed), []time.Duration{0, 0, -2, 2}[seed%4]
					s.timestampStep = frameInterval * (100 + driftPercent) / 100
					s.runFor(5 * time.Second)
					var maxDrift time.Duration
					for range 4 {
						startedAt := time.Now()
						if s.injectRandomFault(); driftPercent != 0 { // A backlog defers the correction of a drift.
							s.runFor(30*time.Second + time.Since(startedAt)/2)
						}
						maxDrift = max(maxDrift, time.Since(startedAt)*driftPercent.Abs()/100)
					}
					require.Less(t, s.measureDateError(), 2*time.Second+maxDrift)
				})
			})
		}
	}
}

func runDateScenario(t *testing.T, kind sourceKind, injectFault func(*dateSimulation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startDateSimulation(t, kind, 1)
		s.runFor(5 * time.Second)
		injectFault(s)
		s.clearBacklog()
		require.Less(t, s.measureDateError(), time.Second)
	})
}

func TestSlowInputShiftsNoDate(t *testing.T) {
	runDateScenario(t, sourceAgent, func(s *dateSimulation) {
		s.input.speed = 0.75
		s.runFor(45 * time.Second)
	})
}

func TestReportedInputDelayShiftsNoSealedDate(t *testing.T) {
	runDateScenario(t, sourceAgent, func(s *dateSimulation) {
		for _, s.input.speed = range []float64{0.75, 1} {
			for range 100 {
				s.runFor(time.Second)
				s.publisher.AddInputDelay(time.Second)
			}
			s.reconnectUplink()
		}
	})
}

func TestStallOfASaturatedInputLinkIsNoPause(t *testing.T) {
	for _, ackDelay := range []time.Duration{1500 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(ackDelay.String(), func(t *testing.T) {
			runDateScenario(t, sourceAgent, func(s *dateSimulation) {
				s.input.speed = 0
				s.runFor(5 * time.Second)
				s.input.speed, s.uplink.speed = 1, 0
				for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += frameInterval {
					if elapsed == ackDelay {
						s.uplink.speed = healthySpeed
						s.reconnectUplink()
					}
					if elapsed > time.Second && elapsed%time.Second == 800*time.Millisecond {
						s.publisher.AddInputDelay(time.Second)
					}
					s.runFor(frameInterval)
				}
				s.reconnectUplink()
			})
		})
	}
}

func TestSlowCatchUpAfterASteadyDelayShiftsNoDate(t *testing.T) {
	runDateScenario(t, sourcePipe, func(s *dateSimulation) {
		for _, s.input.speed = range []float64{0.85, 1, 1.15} {
			s.runFor(40 * time.Second)
		}
	})
}

func TestCatchUpKeepsTheCorrectionsOfAFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startDateSimulation(t, sourceRTMP, 1)
		s.timestampStep = frameInterval * 102 / 100
		s.runFor(5 * time.Second)
		s.isAsleep = true
		s.runFor(25 * time.Second)
		s.isAsleep = false
		s.runFor(4 * time.Minute)
		s.uplink.speed = 0.9
		s.runFor(110 * time.Second)
		s.uplink.speed = healthySpeed
		s.clearBacklog()
		require.Less(t, s.measureDateError(), 2*time.Second+110*time.Second*2/100)
	})
}

func TestChunksThatTakeSecondsToSendShiftNoDate(t *testing.T) {
	runDateScenario(t, sourceAgent, func(s *dateSimulation) {
		s.uplink.speed = 0.03
		s.runFor(80 * time.Second)
		s.reconnectUplink()
	})
}

func TestFullBufferShiftsNoDate(t *testing.T) {
	for _, kind := range []sourceKind{sourcePipe, sourceSpool} {
		t.Run(string(kind), func(t *testing.T) {
			runDateScenario(t, kind, func(s *dateSimulation) {
				s.uplink.speed = 0
				s.runFor(2 * time.Minute)
				s.uplink.speed = 1
				s.runFor(30 * time.Second)
				s.input.speed = 0
				s.runFor(time.Second)
				s.interruptUplink(2 * time.Second)
				s.uplink.speed = 1
				s.runFor(40 * time.Second)
				s.reconnectUplink()
			})
		})
	}
}

const dateErrorMessage = "largest error of a date"

func TestShortDelayOfTheInputShiftsNoSealedDate(t *testing.T) {
	for _, duration := range []time.Duration{45 * time.Second, 80 * time.Second} {
		require.Less(t, measureSealedDateError(t, duration), 2*time.Second, dateErrorMessage)
	}
}

func TestKnownIssueCatchUpAfterAnOfflineSleepMovesItsCorrection(t *testing.T) {
	knownissue.ExpectFailure(t, "K1107", `is not less than "3s"`)
	synctest.Test(t, func(t *testing.T) {
		s := startDateSimulation(t, sourceAgent, 1)
		s.runFor(5 * time.Second)
		s.uplink.speed, s.isAsleep = 0, true
		s.runFor(20 * time.Second)
		s.input.speed, s.isAsleep = 0, false
		s.runFor(1800 * time.Millisecond)
		s.input.speed = 1.2
		s.runFor(12 * time.Second)
		s.interruptUplink(2 * time.Second)
		s.clearBacklog()
		require.Less(t, s.measureDateError(), 3*time.Second)
	})
}

func TestKnownIssueSealedSegmentKeepsTheDelayOfItsInput(t *testing.T) {
	knownissue.ExpectFailure(t, "K803", dateErrorMessage)
	require.Less(t, measureSealedDateError(t, 2*time.Minute), 2*time.Second, dateErrorMessage)
}

// measureSealedDateError seals a segment whose input has been slow for slowDuration.
func measureSealedDateError(t *testing.T, slowDuration time.Duration) (dateError time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := startDateSimulation(t, sourceAgent, 1)
		s.input.speed = 0.75
		s.runFor(slowDuration)
		s.reconnectUplink()
		s.clearBacklog()
		dateError = s.measureDateError()
	})
	return dateError
}
