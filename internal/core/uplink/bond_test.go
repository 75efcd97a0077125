package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/covey-live/baton/protocol"
)

// quicPath is a link with an unlimited queue, and one connection that loses nothing.
type quicPath struct {
	bitsPerSecond float64
	roundTrip     time.Duration
}

// runQUICBond sends 6 Mbps at 30 frames per second, with a keyframe of 312 KB every 2 s. It returns the
// 99th percentile of the time from a frame to the Receipt that completes it, and the share of repeated bytes.
func runQUICBond(t *testing.T, paths ...quicPath) (delay time.Duration, overhead float64) {
	const frameInterval, frameCount = second / 30, 900
	type sentFrame struct {
		connection *Connection
		frame      protocol.Frame
		receiptAt  time.Duration
	}
	m := &transportModel{Scheduler: NewScheduler(len(paths), true)}
	for index, p := range paths {
		m.SetTransports(index, &Transports{AllowsQUIC: true})
		m.AddConnection(0, index, p.roundTrip).MarkOpen(0, true)
	}
	var sent []sentFrame
	var ends []protocol.Offset
	var delays []time.Duration
	idleTimes, sentBytes := make([]time.Duration, len(paths)), 0
	for ; len(delays) < frameCount; m.now += ms {
		if m.now >= time.Duration(len(ends))*frameInterval {
			byteCount := 20_000
			if len(ends)%60 == 0 {
				byteCount = 312_000
			}
			m.AddChunk(m.now, protocol.NewChunk(m.written, make([]byte, byteCount)))
			m.written += protocol.Offset(byteCount)
			ends = append(ends, m.written)
		}
		sent = slices.DeleteFunc(sent, func(f sentFrame) bool {
			if f.receiptAt <= m.now {
				m.assembleFrame(t, f.frame)
				progress := protocol.ConnectionProgress{Connection: f.connection.ID, FrameCount: f.connection.receivedFrameCount + 1}
				m.HandleReceipt(m.now, &protocol.Receipt{AssembledOffset: m.assembler.GetNextOffset(), Connections: []protocol.ConnectionProgress{progress}})
			}
			return f.receiptAt <= m.now
		})
		for len(delays) < len(ends) && ends[len(delays)] <= m.assembler.GetNextOffset() {
			delays = append(delays, m.now-time.Duration(len(delays))*frameInterval)
		}
		for c := range m.iterateConnections {
			p := paths[c.path.index]
			m.MarkHeard(m.now, c)
			c.MarkFlushed()
			c.SetQUICProgress(m.now, QUICProgress{AckedBytes: int64(c.path.deliveredBytes), RoundTrip: p.roundTrip})
		}
		m.Update(m.now)
		for c, frame := m.TakeFrame(m.now); c != nil; c, frame = m.TakeFrame(m.now) {
			index, byteCount := c.path.index, c.inFlight[len(c.inFlight)-1].byteCount
			idleTimes[index] = max(idleTimes[index], m.now) + time.Duration(8e9*float64(byteCount)/paths[index].bitsPerSecond)
			sent, sentBytes = append(sent, sentFrame{c, frame, idleTimes[index] + paths[index].roundTrip}), sentBytes+byteCount
		}
	}
	slices.Sort(delays)
	return delays[len(delays)*99/100], float64(sentBytes)/float64(m.written) - 1
}

func TestQUICBondIsNoWorseThanItsBetterPath(t *testing.T) {
	good := quicPath{11e6, 70 * ms}
	aloneDelay, _ := runQUICBond(t, good)
	for _, bitsPerSecond := range []float64{0.1e6, 0.6e6, 2e6, 5e6, 11e6} {
		for _, roundTrip := range []time.Duration{20 * ms, 70 * ms, 150 * ms, 400 * ms} {
			delay, overhead := runQUICBond(t, good, quicPath{bitsPerSecond, roundTrip})
			assert.LessOrEqual(t, delay, aloneDelay+2*busyPollInterval, "bits_per_second=%v, round_trip=%v", bitsPerSecond, roundTrip)
			assert.Less(t, overhead, 0.05, "bits_per_second=%v, round_trip=%v", bitsPerSecond, roundTrip)
		}
	}
}
