package livefirst

import (
	"fmt"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

const (
	frameInterval, framesPerKeyframe = 40 * time.Millisecond, 50
	frameBytes                       = 30_000 // 6 Mbit/s
	roundTrip, commitDelay           = 60 * time.Millisecond, 30 * time.Millisecond
	stepDuration                     = 5 * time.Millisecond
)

var framePayload = make([]byte, frameBytes)

type queuedChunk struct {
	protocol.Chunk
	remainingBytes float64
}

type reply struct {
	at            time.Duration
	receivedBytes int64
	status        protocol.LiveStatus
}

// linkModel runs a Planner over one attempt, a link with a FIFO queue, and a node that commits after commitDelay.
type linkModel struct {
	t        *testing.T
	planner  *Planner
	now      time.Duration
	maxBytes int64
	// handshakeTime is the round trip that the transport reports.
	handshakeTime time.Duration
	// replyDelay is the time from the arrival of a chunk to that of its receipt.
	replyDelay time.Duration
	// hasInput is cleared to stop the encoder, and isLiveLogBlocked makes each start fail after 1.5 s.
	hasInput, isLiveLogBlocked bool
	failAt                     time.Duration
	// bitsPerSecond is 0 during an outage.
	bitsPerSecond float64
	chunks        []protocol.Chunk
	acked         protocol.Offset

	queue                    []queuedChunk
	sentBytes, receivedBytes int64
	replies                  []reply
	// status and liveNext are the node's.
	status     protocol.LiveStatus
	liveNext   protocol.Offset
	startCount int
}

func newLinkModel(t *testing.T, bitsPerSecond float64) *linkModel {
	m := &linkModel{t: t, planner: NewPlanner(false), bitsPerSecond: bitsPerSecond, maxBytes: 4 << 30, handshakeTime: roundTrip, replyDelay: roundTrip + commitDelay, hasInput: true}
	m.planner.StartAttempt(0, 1)
	m.planner.HandleResume(true)
	return m
}

func (m *linkModel) getWritten() protocol.Offset { return protocol.Offset(len(m.chunks) * frameBytes) }

func (m *linkModel) getBuffer() Buffer {
	return Buffer{
		AckedPosition: m.acked, AckedOffset: m.acked, SendablePosition: m.getWritten(), MaxBytes: m.maxBytes,
		ReadChunk: func(position protocol.Offset) (protocol.Chunk, error) { return m.chunks[position/frameBytes], nil },
	}
}

// getLiveDelay returns the age of the newest chunk that either log has.
func (m *linkModel) getLiveDelay() time.Duration {
	return m.now - time.Duration(max(m.status.CommittedOffset, m.status.LiveOffset)/frameBytes)*frameInterval
}

func (m *linkModel) runFor(duration time.Duration, afterStep ...func()) {
	for end := m.now + duration; m.now < end; m.now += stepDuration {
		if m.now%frameInterval == 0 && m.hasInput {
			m.writeFrame()
		}
		m.applyReplies()
		for chunk, _ := m.planner.TakeChunk(m.now, m.getBuffer()); chunk.Length > 0; chunk, _ = m.planner.TakeChunk(m.now, m.getBuffer()) {
			m.queue, m.sentBytes = append(m.queue, queuedChunk{chunk, float64(chunk.Length)}), m.sentBytes+int64(chunk.Length)
		}
		m.transmitChunks()
		for _, check := range afterStep {
			check()
		}
	}
}

func (m *linkModel) interruptLink(duration time.Duration) {
	rate := m.bitsPerSecond
	m.bitsPerSecond = 0
	m.runFor(duration)
	m.bitsPerSecond = rate
}

func (m *linkModel) writeFrame() {
	chunk := protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Offset: m.getWritten(), Length: frameBytes, Time: m.now.Milliseconds()}, Payload: framePayload}
	if len(m.chunks)%framesPerKeyframe == 0 {
		chunk.Flags = protocol.FlagKeyframe
	}
	m.chunks = append(m.chunks, chunk)
	m.planner.RecordWrite(chunk)
}

func (m *linkModel) applyReplies() {
	for ; len(m.replies) > 0 && m.replies[0].at <= m.now; m.replies = m.replies[1:] {
		m.planner.HandleReceipt(m.now, m.sentBytes-m.replies[0].receivedBytes, m.handshakeTime)
		m.planner.HandleStatus(m.now, &m.replies[0].status, m.getBuffer())
		m.acked = m.replies[0].status.CommittedOffset
	}
}

func (m *linkModel) transmitChunks() {
	receivedBytes := m.receivedBytes
	if m.isLiveLogBlocked && m.now >= m.failAt {
		m.status.FailedStart = uint32(m.startCount)
	}
	for budget := m.bitsPerSecond / 8 * stepDuration.Seconds(); budget > 0 && len(m.queue) > 0; {
		first := &m.queue[0]
		first.remainingBytes, budget = first.remainingBytes-budget, budget-first.remainingBytes
		if first.remainingBytes <= 0 {
			m.receiveChunk(first.Chunk)
			m.queue, m.receivedBytes = m.queue[1:], m.receivedBytes+int64(first.Length)
		}
	}
	if m.receivedBytes > receivedBytes || m.bitsPerSecond > 0 && m.now%(200*time.Millisecond) == 0 {
		status := m.status
		status.Ranges = append([]protocol.OffsetRange(nil), status.Ranges...)
		m.replies = append(m.replies, reply{m.now + m.replyDelay, m.receivedBytes, status})
	}
}

func (m *linkModel) receiveChunk(chunk protocol.Chunk) {
	require.EqualValues(m.t, m.receivedBytes, chunk.Offset)
	switch status := &m.status; chunk.Flags & protocol.LiveFirstFlags {
	case protocol.FlagLiveCommand:
		command, err := protocol.DecodeLiveCommand(chunk.Payload)
		require.NoError(m.t, err)
		m.applyCommand(command)
	case protocol.FlagLive:
		require.True(m.t, chunk.HasStreamOffset(m.liveNext))
		m.liveNext += frameBytes
		if !m.isLiveLogBlocked {
			status.LiveOffset, status.Ranges[len(status.Ranges)-1].End = m.liveNext, m.liveNext
		}
	default:
		require.True(m.t, chunk.Flags&protocol.FlagBacklog == 0 || chunk.HasStreamOffset(status.CommittedOffset))
		status.CommittedOffset += frameBytes
	}
}

func (m *linkModel) applyCommand(command protocol.LiveCommand) {
	if command.Kind == protocol.LiveStart {
		require.Equal(m.t, protocol.FlagKeyframe, m.chunks[command.Offset/frameBytes].Flags)
		m.liveNext, m.status.Ranges = command.Offset, append(m.status.Ranges, protocol.OffsetRange{Start: command.Offset, End: command.Offset})
		m.startCount, m.failAt = m.startCount+1, m.now+1500*time.Millisecond
	}
	for _, header := range command.Headers {
		ranges := m.status.Ranges
		require.Equal(m.t, m.status.CommittedOffset, header.Offset)
		require.LessOrEqual(m.t, ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].End > header.Offset })].Start, header.Offset)
		m.status.CommittedOffset = header.End()
	}
}

func TestNewVideoOvertakesTheBacklogOfAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 20 * time.Second} {
		for phase := time.Duration(0); phase < framesPerKeyframe*frameInterval; phase += 200 * time.Millisecond {
			t.Run(fmt.Sprintf("outage=%v,phase=%v", outage, phase), func(t *testing.T) {
				m := newLinkModel(t, 7.2e6)
				m.runFor(6*time.Second + phase)
				m.interruptLink(outage)
				m.runFor(2 * time.Second)
				m.runFor(5*outage+8*time.Second, func() { require.Less(t, m.getLiveDelay(), time.Second, "at %v", m.now) })
				require.Equal(t, 1, m.startCount)
				require.Zero(t, m.planner.GetLivePosition(), "the stream has caught up")
				require.Less(t, m.getWritten()-m.acked, protocol.Offset(10*frameBytes))
				require.Less(t, float64(m.sentBytes), 1.002*float64(m.getWritten()), "no chunk is sent twice")
			})
		}
	}
}

func TestRepeatedSYNAddsNoQueue(t *testing.T) {
	m := newLinkModel(t, 7.2e6)
	m.runFor(6 * time.Second)
	m.interruptLink(4 * time.Second)
	m.handshakeTime += time.Second
	m.runFor(6 * time.Second)
	m.runFor(5*time.Second, func() { require.Less(t, m.getLiveDelay(), 500*time.Millisecond) })
}

func TestBacklogThatClearsSoonIsNotOvertaken(t *testing.T) {
	m := newLinkModel(t, 50e6)
	m.runFor(7 * time.Second)
	m.interruptLink(3 * time.Second)
	m.runFor(2 * time.Second)
	require.Zero(t, m.startCount)
	require.Less(t, m.getLiveDelay(), 200*time.Millisecond)
}

func TestOvertakingNeverFillsTheBuffer(t *testing.T) {
	m := newLinkModel(t, 7.2e6)
	m.maxBytes = 48 << 20
	m.runFor(4 * time.Second)
	m.interruptLink(20 * time.Second)
	m.runFor(130*time.Second, func() { require.Less(t, int64(m.getWritten()-m.acked), m.maxBytes) })
	require.Positive(t, m.startCount)
	require.Less(t, m.getWritten()-m.acked, protocol.Offset(10*frameBytes))
}

func TestSlowUplinkKeepsTheLimitOfRanges(t *testing.T) {
	m := newLinkModel(t, 4e6)
	m.runFor(7*time.Minute, func() { require.Less(t, len(m.planner.ranges), protocol.MaxLiveRanges+1) })
	require.GreaterOrEqual(t, m.startCount, protocol.MaxLiveRanges-1)
	require.Greater(t, m.acked, protocol.Offset(10<<20), "the stream advances at the limit")
}

func TestRangeThatFailedToCopyIsSentAgain(t *testing.T) {
	m := newLinkModel(t, 7.2e6)
	m.runFor(4 * time.Second)
	m.interruptLink(4 * time.Second)
	m.runFor(4 * time.Second)
	failedEnd := m.planner.ranges[0].End
	m.planner.HandleCopyFailure(m.acked)
	m.runFor(70 * time.Second)
	require.Less(t, m.getWritten()-m.acked, protocol.Offset(10*frameBytes))
	require.InDelta(t, float64(failedEnd-m.status.Ranges[0].Start), float64(m.sentBytes)-float64(m.getWritten()), 4*frameBytes)
}

// requireCatchUp allows twice the backlog divided by the spare rate, after settleDuration.
func (m *linkModel) requireCatchUp(settleDuration time.Duration, afterStep ...func()) {
	m.t.Helper()
	spareBitsPerSecond := m.bitsPerSecond
	if m.hasInput {
		spareBitsPerSecond -= 8 * frameBytes / frameInterval.Seconds()
	}
	clearDuration := time.Duration(2 * 8 * float64(m.getWritten()-m.acked) / spareBitsPerSecond * float64(time.Second))
	m.runFor((settleDuration + clearDuration).Truncate(stepDuration), afterStep...)
	require.Less(m.t, m.getWritten()-m.acked, protocol.Offset((m.replyDelay+300*time.Millisecond)/frameInterval*frameBytes), "clear_duration=%v", clearDuration)
}

func forEachRoute(t *testing.T, test func(t *testing.T, m *linkModel)) {
	for _, milliseconds := range []time.Duration{20, 100, 250, 400, 550, 750} {
		for _, bitsPerSecond := range []float64{7.8e6, 12e6, 30e6} {
			t.Run(fmt.Sprintf("round_trip_ms=%d,rate=%v", milliseconds, bitsPerSecond), func(t *testing.T) {
				t.Parallel()
				m := newLinkModel(t, bitsPerSecond)
				m.handshakeTime, m.replyDelay = milliseconds*time.Millisecond, milliseconds*time.Millisecond+commitDelay
				m.runFor(6 * time.Second)
				test(t, m)
			})
		}
	}
}

// startAttempt follows an outage that has dropped the receipts of the last chunks. The first receipt covers their early data.
func (m *linkModel) startAttempt() {
	m.queue, m.replies, m.sentBytes, m.receivedBytes = nil, nil, int64(m.acked), int64(m.acked)
	m.planner.StartAttempt(m.now, 2)
	for m.sentBytes < int64(m.status.CommittedOffset) {
		chunk, _ := m.planner.TakeChunk(m.now, m.getBuffer())
		if chunk.Length == 0 {
			break
		}
		m.sentBytes += int64(chunk.Length)
	}
	m.acked, m.sentBytes, m.receivedBytes = m.status.CommittedOffset, int64(m.status.CommittedOffset), int64(m.status.CommittedOffset)
	m.planner.HandleResume(true)
	m.planner.HandleReceipt(m.now+2*time.Millisecond, 0, m.handshakeTime)
	m.now += stepDuration
}

func TestBacklogClearsAfterATakeoverOnAnyRoute(t *testing.T) {
	forEachRoute(t, func(t *testing.T, m *linkModel) {
		replies, acked := m.replies, m.acked
		m.replies = nil
		m.interruptLink(12*time.Second + frameInterval/2)
		require.NotEmpty(t, replies)
		require.Equal(t, acked, m.acked)
		m.startAttempt()
		m.runFor(4*time.Second + 4*m.replyDelay)
		m.requireCatchUp(2*time.Second, func() { require.Less(t, m.getLiveDelay(), 1500*time.Millisecond, "at %v", m.now) })
	})
}

func TestBacklogClearsAfterAStepOfTheRoundTrip(t *testing.T) {
	for _, milliseconds := range []time.Duration{20, 200, 320, 750} {
		t.Run(fmt.Sprint("to_ms=", int(milliseconds)), func(t *testing.T) {
			forEachRoute(t, func(t *testing.T, m *linkModel) {
				m.interruptLink(time.Minute)
				m.runFor(6 * time.Second)
				m.replyDelay = milliseconds*time.Millisecond + commitDelay // The transport keeps its estimate.
				m.runFor(12 * time.Second)
				m.requireCatchUp(2*time.Second, func() { require.Less(t, m.getLiveDelay(), m.replyDelay+700*time.Millisecond, "at %v", m.now) })
			})
		})
	}
}

func TestBacklogWithoutNewInputFillsAnyRoute(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			forEachRoute(t, func(t *testing.T, m *linkModel) {
				m.interruptLink(time.Minute)
				m.hasInput = false
				m.interruptLink(10 * time.Second)
				if isRestarted {
					m.planner = NewPlanner(true)
					m.startAttempt()
				}
				m.requireCatchUp(2 * time.Second)
			})
		})
	}
}

func TestBlockedLiveLogLeavesTheUplinkToTheStream(t *testing.T) {
	m := newLinkModel(t, 7.8e6)
	m.runFor(6 * time.Second)
	m.isLiveLogBlocked = true
	m.interruptLink(30 * time.Second)
	m.requireCatchUp(0)
}
