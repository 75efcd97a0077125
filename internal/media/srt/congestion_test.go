package srt

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// link has a bottleneck whose queue drops its tail. Times are in milliseconds.
type link struct {
	kilobits, queue, roundTrip, latency int
	lossRate                            float64
}

// simulatedReceiver follows libsrt: it acknowledges every 10 ms, reports a gap at once and then periodically, and gives up
// a missing packet when a later one is due. It runs in virtual time.
type simulatedReceiver struct {
	mutex sync.Mutex
	link
	output *sender
	random *rand.Rand
	// idleTime is when the queue of the link is empty.
	idleTime time.Time
	// dueTimes has the packets from nextNumber to endNumber that have arrived.
	dueTimes                                      map[uint32]time.Time
	nextNumber, endNumber, ackedNumber, dropCount uint32
	smoothedRoundTrip                             time.Duration
	lastReportTime                                time.Time
	variation                                     delayVariation
	forward, backward                             direction
}

// delayVariation adds up to jitter milliseconds to each direction, drawn anew every 50 ms, which keeps the order. It also
// holds back the share reorderRate of the data packets by 10 ms.
type delayVariation struct {
	jitter      int
	reorderRate float64
}

type direction struct {
	extraDelay            time.Duration
	drawTime, arrivalTime time.Time
}

// drawDelay returns delay with the direction's jitter.
func (r *simulatedReceiver) drawDelay(d *direction, delay time.Duration) time.Duration {
	if r.variation.jitter == 0 {
		return delay
	}
	if time.Since(d.drawTime) > 50*time.Millisecond {
		d.extraDelay, d.drawTime = time.Duration(r.random.Int64N(int64(toDuration(r.variation.jitter)))), time.Now()
	}
	delay = max(delay+d.extraDelay, time.Until(d.arrivalTime)+time.Microsecond)
	d.arrivalTime = time.Now().Add(delay)
	return delay
}

func toDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func toSequence(number uint32) circular.Number {
	return circular.New(number, packet.MAX_SEQUENCENUMBER)
}

// newIsolatedSender returns a sender whose control packets are lost.
func newIsolatedSender(conn *net.UDPConn, latency int) *sender {
	request := packet.CIFHandshake{
		InitialPacketSequenceNumber: toSequence(0), MaxTransmissionUnitSize: 1500, MaxFlowWindowSize: 8192, SRTHS: &packet.CIFHandshakeExtension{RecvTSBPDDelay: uint16(latency)},
	}
	output := newSender(newConnection(handshake{caller: caller{conn: conn, startTime: time.Now()}, request: request}, ""))
	output.segmentControl, output.inbox = nil, make(chan datagram, maxInboxPackets)
	return output
}

func openClosedSocket(t *testing.T) *net.UDPConn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	require.NoError(t, conn.Close()) // The sender ignores the errors of its writes.
	return conn
}

// drawJitter keeps events apart, so that their order does not depend on the scheduler.
func (r *simulatedReceiver) drawJitter() time.Duration {
	return time.Duration(1 + r.random.IntN(100_000))
}

func (r *simulatedReceiver) transmitPacket(data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wait, oneWay := max(time.Until(r.idleTime), 0), toDuration(r.roundTrip)/2
	if wait > toDuration(r.queue) || r.random.Float64() < r.lossRate {
		return
	}
	wait += time.Duration(len(data)+28) * 8 * time.Millisecond / time.Duration(r.kilobits)
	r.idleTime = time.Now().Add(wait)
	number, dueTime := binary.BigEndian.Uint32(data), r.output.startTime.Add(time.Duration(binary.BigEndian.Uint32(data[8:]))*time.Microsecond+oneWay+toDuration(r.latency))
	delay := r.drawDelay(&r.forward, wait+oneWay+r.drawJitter())
	if r.variation.reorderRate > 0 && r.random.Float64() < r.variation.reorderRate {
		delay += 10 * time.Millisecond
	}
	time.AfterFunc(delay, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if number > r.endNumber {
			r.sendReply(packet.CTRLTYPE_NAK, &packet.CIFNAK{LostPacketSequenceNumber: []circular.Number{toSequence(r.endNumber), toSequence(number - 1)}})
		}
		if number >= r.nextNumber {
			r.dueTimes[number], r.endNumber = dueTime, max(r.endNumber, number+1)
		}
	})
}

func (r *simulatedReceiver) sendReply(controlType packet.CtrlType, body packet.CIF) {
	reply := packet.NewPacket(nil)
	reply.Header().IsControlPacket, reply.Header().ControlType = true, controlType
	if reply.MarshalCIF(body) == nil && r.random.Float64() >= r.lossRate {
		time.AfterFunc(r.drawDelay(&r.backward, toDuration(r.roundTrip)/2+r.drawJitter()), func() { r.output.inbox <- datagram{reply, time.Now()} })
	}
}

func (r *simulatedReceiver) handleTick() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var missing []circular.Number
	for number := r.nextNumber; number < r.endNumber; number++ {
		if dueTime, found := r.dueTimes[number]; !found {
			missing = append(missing, toSequence(number), toSequence(number))
		} else if len(missing) == 0 || time.Now().After(dueTime) {
			r.nextNumber, r.dropCount, missing = number+1, r.dropCount+uint32(len(missing)/2), nil
		}
	}
	r.smoothedRoundTrip += (toDuration(r.roundTrip) + max(time.Until(r.idleTime), 0) - r.smoothedRoundTrip) / 8
	if r.ackedNumber < r.nextNumber || r.lossRate > 0 { // libsrt repeats an acknowledgement that gets no reply.
		r.ackedNumber = r.nextNumber
		r.sendReply(packet.CTRLTYPE_ACK, &packet.CIFACK{LastACKPacketSequenceNumber: toSequence(r.nextNumber), RTT: uint32(r.smoothedRoundTrip.Microseconds()), RTTVar: 2000, AvailableBufferSize: 8192})
	}
	if len(missing) > 0 && time.Since(r.lastReportTime) >= max(r.smoothedRoundTrip/2, 20*time.Millisecond) {
		r.lastReportTime = time.Now()
		r.sendReply(packet.CTRLTYPE_NAK, &packet.CIFNAK{LostPacketSequenceNumber: missing})
	}
}

// streamResult has the highest delay of a frame before the sender, and the share of the link's capacity that it has used.
type streamResult struct {
	dropCount   uint32
	maxLag      time.Duration
	utilization float64
}

// sendStream sends a stream with a keyframe of five frames' size each 2 s, for one minute. editLink runs after 20 s.
func sendStream(t *testing.T, path link, kilobits int, editLink func(*link)) streamResult {
	return sendStreamWithVariation(t, path, delayVariation{}, kilobits, editLink)
}

func sendStreamWithVariation(t *testing.T, path link, variation delayVariation, kilobits int, editLink func(*link)) (result streamResult) {
	const duration, frameInterval, groupFrames = time.Minute, 40*time.Millisecond + time.Microsecond, 50
	conn := openClosedSocket(t)
	synctest.Test(t, func(t *testing.T) {
		output := newIsolatedSender(conn, path.latency)
		receiver := &simulatedReceiver{link: path, variation: variation, output: output, random: rand.New(rand.NewPCG(1, 2)), dueTimes: map[uint32]time.Time{}, smoothedRoundTrip: toDuration(path.roundTrip)}
		output.writePacket = receiver.transmitPacket
		ctx, cancel := context.WithTimeout(t.Context(), duration+time.Nanosecond)
		defer cancel()
		go func() { _ = output.handleReplies(ctx, peerTimeout) }() // The sender then delivers too little.
		go func() {
			for ctx.Err() == nil {
				time.Sleep(10*time.Millisecond + 7*time.Nanosecond)
				receiver.handleTick()
			}
		}()
		time.AfterFunc(duration/3+time.Nanosecond, func() {
			receiver.mutex.Lock()
			defer receiver.mutex.Unlock()
			editLink(&receiver.link)
		})
		frameBytes := kilobits * 2000 / 8 / (groupFrames + 4) / maxPayloadBytes * maxPayloadBytes
		data := make([]byte, 5*frameBytes)
		for index := 0; ctx.Err() == nil; index++ {
			captureTime := output.startTime.Add(time.Duration(index) * frameInterval)
			time.Sleep(time.Until(captureTime))
			result.maxLag = max(result.maxLag, time.Since(captureTime))
			_ = output.sendData(ctx, data[:map[bool]int{false: frameBytes, true: len(data)}[index%groupFrames == 0]]) // It fails only with ctx.
		}
		time.Sleep(duration)
		result.dropCount, result.utilization = receiver.dropCount, float64(receiver.nextNumber)*maxPayloadBytes*8/1000/duration.Seconds()/float64(path.kilobits)
	})
	return result
}

func TestSlowLinkIsFilledAndLosesNoPacket(t *testing.T) {
	for _, path := range []link{
		{2000, 100, 2, 400, 0}, {2000, 1000, 2, 120, 0}, {2000, 100, 20, 120, 0}, {2000, 100, 20, 4000, 0}, {2000, 150, 100, 400, 0}, {2000, 1000, 100, 400, 0},
		{1000, 300, 40, 1000, 0.01}, {500, 100, 20, 200, 0}, {200, 200, 20, 400, 0},
	} {
		result := sendStream(t, path, 3000, func(*link) {})
		require.Zero(t, result.dropCount, "%+v", path)
		require.Greater(t, result.utilization, 0.8, "%+v", path)
	}
}

func TestKnownIssueSlowLinkWithAShortQueueLosesNoPacket(t *testing.T) {
	const message = "the count of packets that the receiver has given up"
	knownissue.ExpectFailure(t, "K1920", message)
	require.Zero(t, sendStream(t, link{2000, 50, 50, 200, 0}, 3000, func(*link) {}).dropCount, message)
}

func TestLossOrDelayWithoutCongestionCausesNoSkip(t *testing.T) {
	const skipLag, capacity = 3 * time.Second, 50_000
	for _, path := range []link{
		{capacity, 100, 2, 20, 0}, {capacity, 100, 300, 1200, 0}, {capacity, 100, 100, 400, 0.05}, {capacity, 100, 20, 400, 0.15}, {capacity, 100, 100, 1000, 0.1}, {capacity, 100, 150, 120, 0.001},
	} {
		require.Less(t, sendStream(t, path, 12_000, func(*link) {}).maxLag, skipLag, "%+v", path)
	}
	require.Less(t, sendStream(t, link{capacity, 100, 10, 120, 0}, 6000, func(path *link) { path.roundTrip = 100 }).maxLag, skipLag, "a longer route")
}

func TestJitterReorderingAndUnrepairableLossCauseNoSkip(t *testing.T) {
	// A reader starts up to a GOP behind, and skips at 3 s.
	const maxLag, capacity = 2 * time.Second, 50_000
	for _, test := range []struct {
		roundTrip, latency int
		lossRate           float64
		variation          delayVariation
	}{
		{20, 120, 0, delayVariation{20, 0}}, {20, 120, 0, delayVariation{30, 0}}, {30, 200, 0, delayVariation{50, 0}}, {20, 120, 0, delayVariation{80, 0}},
		{100, 400, 0, delayVariation{150, 0}}, {150, 120, 0, delayVariation{30, 0}}, {200, 120, 0, delayVariation{}},
		{150, 120, 0.01, delayVariation{}}, {80, 120, 0.03, delayVariation{}}, {30, 120, 0.05, delayVariation{}}, {20, 120, 0.1, delayVariation{}},
		{40, 120, 0.02, delayVariation{30, 0}}, {40, 120, 0, delayVariation{0, 0.25}}, {60, 250, 0.01, delayVariation{40, 0.1}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			result := sendStreamWithVariation(t, link{capacity, 100, test.roundTrip, test.latency, test.lossRate}, test.variation, 6000, func(*link) {})
			require.Less(t, result.maxLag, maxLag)
		})
	}
}

func TestKnownIssueFastStreamStartsWithoutASkipOnALongPath(t *testing.T) {
	const message = "the highest delay before the sender"
	knownissue.ExpectFailure(t, "K2062", message)
	require.Less(t, sendStream(t, link{50_000, 100, 300, 1200, 0}, 12_000, func(*link) {}).maxLag, 2*time.Second, message)
}

func TestSenderFollowsTheCapacityOfItsLink(t *testing.T) {
	require.Less(t, sendStream(t, link{20_000, 100, 20, 400, 0}, 3000, func(path *link) { path.kilobits = 2000 }).dropCount, uint32(20))
	// Two thirds of the time have ten times the capacity.
	require.Greater(t, sendStream(t, link{500, 100, 20, 400, 0}, 10_000, func(path *link) { path.kilobits = 5000 }).utilization, 6.0)
}

// A caller such as gosrt discards the packets that arrive before it has processed the handshake.
func TestLostInitialWindowIsRepairedWithinTheLatency(t *testing.T) {
	conn := openClosedSocket(t)
	synctest.Test(t, func(t *testing.T) {
		output := newIsolatedSender(conn, 120)
		receiver := &simulatedReceiver{link: link{50_000, 100, 2, 120, 1}, output: output, random: rand.New(rand.NewPCG(1, 2)), dueTimes: map[uint32]time.Time{}}
		output.writePacket = receiver.transmitPacket
		go func() { _ = output.handleReplies(t.Context(), peerTimeout) }() // It ends with the test.
		require.NoError(t, output.sendData(t.Context(), make([]byte, initialWindowPackets*maxPayloadBytes)))
		receiver.mutex.Lock()
		receiver.lossRate = 0
		receiver.mutex.Unlock()
		time.Sleep(toDuration(receiver.latency))
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		require.Len(t, receiver.dueTimes, initialWindowPackets)
	})
}

func TestReaderThatAcceptsNothingIsDisconnected(t *testing.T) {
	conn := openClosedSocket(t)
	synctest.Test(t, func(t *testing.T) {
		output, result := newIsolatedSender(conn, 120), make(chan error, 1)
		go func() { result <- output.handleReplies(t.Context(), peerTimeout) }()
		sendKeepalives := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(keepaliveInterval) {
				require.Empty(t, result)
				keepalive := packet.NewPacket(nil)
				keepalive.Header().IsControlPacket, keepalive.Header().ControlType = true, packet.CTRLTYPE_KEEPALIVE
				output.inbox <- datagram{Packet: keepalive}
			}
		}
		sendKeepalives(3 * peerTimeout) // A pause of the stream is no stall.
		require.NoError(t, output.sendData(t.Context(), make([]byte, maxPayloadBytes)))
		sendKeepalives(peerTimeout)
		time.Sleep(2 * tickInterval)
		require.Len(t, result, 1)
		require.Equal(t, errStalled, <-result)
	})
}
