package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// transportLink gives each transport a rate in bytes per second. At 0, its handshakes fail too.
type transportLink struct {
	quicRate, tcpRate int
	isReordering      bool
	// isLossy makes each connection lose a packet in every poll interval.
	isLossy    bool
	queueDelay time.Duration
	// flowLifetime, unless it is 0, is the age at which a QUIC connection is blocked.
	flowLifetime time.Duration
	// maxBacklogChunks, unless it is 0, blocks the input while the node lacks that many chunks.
	maxBacklogChunks int
}

// transportModel sends 750 KB/s over connections that deliver at their transport's rate, without delay.
type transportModel struct {
	*Scheduler
	link                        transportLink
	now                         time.Duration
	written                     protocol.Offset
	assembler                   Assembler
	queues                      map[*Connection][]protocol.Frame
	ackedBytes                  map[*Connection]int64
	credit, addedCount          int
	quicDialCount, tcpDialCount int
	lostPacketCounts            map[*Connection]int64
	// quicDuration is the time for which the path has used QUIC.
	quicDuration     time.Duration
	reservationCount int
}

const transportChunkBytes = 75_000

func newTransportModel(link transportLink, history *TransportHistory) *transportModel {
	m := &transportModel{
		Scheduler: NewScheduler(1), link: link, lostPacketCounts: map[*Connection]int64{},
		queues: map[*Connection][]protocol.Frame{}, ackedBytes: map[*Connection]int64{},
	}
	m.SetTransportHistory(0, history)
	m.AddConnection(0, 0, 40*ms).MarkOpen(0)
	return m
}

func (m *transportModel) getLag() time.Duration {
	return m.now - time.Duration(m.assembler.GetNextOffset()/transportChunkBytes)*chunkInterval
}

func (m *transportModel) isInputBlocked() bool {
	return m.link.maxBacklogChunks > 0 && len(m.chunks) >= m.link.maxBacklogChunks
}

func (m *transportModel) runFor(t *testing.T, duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += busyPollInterval {
		for ; time.Duration(m.addedCount)*chunkInterval <= m.now && m.HasCapacity(m.written) && !m.isInputBlocked(); m.addedCount++ {
			m.AddChunk(m.now, protocol.NewChunk(m.written, make([]byte, transportChunkBytes)))
			m.written += transportChunkBytes
		}
		lag := max(0, m.getLag())
		if m.link.maxBacklogChunks > 0 { // The publisher does not know for how long the encoder has held a chunk.
			lag = m.getBacklogAge(m.now)
		}
		m.SetLag(m.now, lag)
		m.SetInputBlocked(m.now, m.isInputBlocked())
		dials, _ := m.Update(m.now)
		for _, c := range dials {
			rate, dialCount := m.link.tcpRate, &m.tcpDialCount
			if c.IsQUIC() {
				rate, dialCount = m.link.quicRate, &m.quicDialCount
			}
			*dialCount++
			if rate > 0 {
				c.MarkConnected(m.now, 40*ms)
				c.MarkOpen(m.now)
			} else {
				m.RemoveConnection(m.now, c)
			}
		}
		for c, frame := m.TakeFrame(m.now); c != nil; c, frame = m.TakeFrame(m.now) {
			m.queues[c] = append(m.queues[c], frame)
		}
		m.deliverFrames(t)
	}
}

func (m *transportModel) deliverFrames(t *testing.T) {
	rate := m.link.tcpRate
	if m.paths[0].transport.isQUIC {
		rate, m.quicDuration = m.link.quicRate, m.quicDuration+busyPollInterval
	}
	m.credit = min(m.credit+rate/100, 2*transportChunkBytes)
	for c := range m.iterateConnections {
		isExpired := m.link.flowLifetime > 0 && m.now-c.openedAt >= m.link.flowLifetime
		if c.isQUIC && (m.link.quicRate == 0 || isExpired) || !c.isQUIC && m.link.tcpRate == 0 {
			continue
		}
		receipt := &protocol.Receipt{Connections: []protocol.ConnectionProgress{{Connection: c.ID, FrameCount: c.receivedFrameCount}}}
		for index := 0; len(m.queues[c]) > 0 && m.credit >= c.inFlight[index].byteCount; index++ {
			m.credit, m.ackedBytes[c] = m.credit-c.inFlight[index].byteCount, m.ackedBytes[c]+int64(c.inFlight[index].byteCount)
			m.assembleFrame(t, m.queues[c][0])
			m.queues[c] = m.queues[c][1:]
			receipt.Connections[0].FrameCount++
		}
		if len(m.queues[c]) == 0 {
			c.MarkFlushed()
		}
		receipt.AssembledOffset = m.assembler.GetNextOffset()
		if m.link.isLossy {
			m.lostPacketCounts[c]++
		}
		if !c.isQUIC && m.NeedsTCPProgress(m.now, c) {
			c.SetTCPProgress(TCPProgress{LostPacketCount: m.lostPacketCounts[c], RoundTrip: m.link.queueDelay})
		} else if c.isQUIC {
			c.SetQUICProgress(m.now, QUICProgress{AckedBytes: m.ackedBytes[c], LostPacketCount: m.lostPacketCounts[c], RoundTrip: busyPollInterval, IsReordering: m.link.isReordering})
		}
		m.RecordReceipt(m.now, c)
		m.HandleReceipt(m.now, receipt)
	}
}

func (m *transportModel) assembleFrame(t *testing.T, frame protocol.Frame) {
	switch frame := frame.(type) {
	case *protocol.Chunk:
		require.NoError(t, m.assembler.AddChunk(*frame, modelReservation{&m.reservationCount}))
	case *protocol.Piece:
		require.NoError(t, m.assembler.AddPiece(frame, modelReservation{&m.reservationCount}))
	}
	for m.assembler.HasNextChunk() {
		m.assembler.TakeChunk()
	}
}

const fastRate, slowRate = 2_000_000, 300_000

func TestPathEndsOnTheTransportThatDelivers(t *testing.T) {
	for name, test := range map[string]struct {
		link                 transportLink
		prefersQUIC          bool
		expectsQUIC, keepsUp bool
		maxQUICDialCount     int
	}{
		"a clean link":           {link: transportLink{quicRate: fastRate, tcpRate: fastRate}, keepsUp: true},
		"harmless loss":          {link: transportLink{quicRate: fastRate, tcpRate: fastRate, isLossy: true}, keepsUp: true},
		"a slow node":            {link: transportLink{quicRate: fastRate, tcpRate: slowRate}},
		"loss makes TCP late":    {link: transportLink{quicRate: fastRate, tcpRate: slowRate, isLossy: true}, expectsQUIC: true, keepsUp: true, maxQUICDialCount: 1},
		"a queue makes TCP late": {link: transportLink{quicRate: fastRate, tcpRate: slowRate, queueDelay: 200 * ms}, expectsQUIC: true, keepsUp: true, maxQUICDialCount: 1},
		"the link is slow":       {link: transportLink{quicRate: slowRate, tcpRate: slowRate, isLossy: true}, expectsQUIC: true, maxQUICDialCount: 3},
		"QUIC is preferred":      {link: transportLink{quicRate: fastRate, tcpRate: fastRate}, prefersQUIC: true, expectsQUIC: true, keepsUp: true, maxQUICDialCount: 1},
		"UDP is blocked":         {link: transportLink{tcpRate: fastRate}, prefersQUIC: true, keepsUp: true, maxQUICDialCount: 4},
		"UDP flows expire":       {link: transportLink{quicRate: fastRate, tcpRate: fastRate, flowLifetime: 100 * ms}, prefersQUIC: true, keepsUp: true, maxQUICDialCount: 4},
		"UDP is limited":         {link: transportLink{quicRate: slowRate, tcpRate: fastRate}, prefersQUIC: true, keepsUp: true, maxQUICDialCount: 1},
		"UDP is reordered":       {link: transportLink{quicRate: fastRate, tcpRate: fastRate, isReordering: true}, prefersQUIC: true, keepsUp: true, maxQUICDialCount: 1},
	} {
		for _, test.link.maxBacklogChunks = range []int{0, 2, 4, 12} {
			name := fmt.Sprintf("%s, max_backlog_chunks=%d", name, test.link.maxBacklogChunks)
			m := newTransportModel(test.link, &TransportHistory{AllowsQUIC: true, PrefersQUIC: test.prefersQUIC})
			m.runFor(t, 60*second)
			assert.Equal(t, test.expectsQUIC, m.GetPathStatus(m.now, 0).IsQUIC, name)
			assert.Equal(t, test.keepsUp, m.getLag() < second, name)
			assert.LessOrEqual(t, m.quicDialCount, test.maxQUICDialCount, name)
		}
	}
}

func TestRareLossOfAUDPFlowKeepsQUIC(t *testing.T) {
	link := transportLink{quicRate: fastRate, tcpRate: fastRate, flowLifetime: minFlowLifetime + second}
	m := newTransportModel(link, &TransportHistory{AllowsQUIC: true, PrefersQUIC: true})
	m.runFor(t, 4*minFlowLifetime)
	require.Less(t, m.now-m.quicDuration, 4*minRetryDelay)
}

func TestLossyPathStartsItsNextAttemptWithQUICUntilTheLinkIsClean(t *testing.T) {
	history := &TransportHistory{AllowsQUIC: true}
	newTransportModel(transportLink{quicRate: fastRate, tcpRate: slowRate, isLossy: true}, history).runFor(t, 2*second)
	m := newTransportModel(transportLink{quicRate: fastRate, tcpRate: fastRate}, history)
	m.ExpectBurst(0, 1<<20)
	m.runFor(t, second)
	require.Equal(t, second, m.quicDuration)
	require.Zero(t, m.tcpDialCount)
	m.runFor(t, cleanLinkDuration)
	require.False(t, m.GetPathStatus(m.now, 0).IsQUIC)
	require.Less(t, m.getLag(), second)
}

func TestBurstThatOverflowsTheQueueOfACleanLinkKeepsTCP(t *testing.T) {
	m := newTransportModel(transportLink{quicRate: fastRate, tcpRate: 1_500_000, isLossy: true, queueDelay: 200 * ms}, &TransportHistory{AllowsQUIC: true})
	m.SetTCPProperties(0, TCPProperties{SegmentBytes: DefaultSegmentBytes, ToleratesLoss: true}) // The model has no queue that would stop the pool.
	for range 8 {
		m.AddChunk(0, protocol.NewChunk(m.written, make([]byte, transportChunkBytes)))
		m.written += transportChunkBytes
	}
	m.runFor(t, 5*second)
	require.Zero(t, m.quicDialCount)
}

func TestConnectionsOfAStandbyAreNoSignOfLoss(t *testing.T) {
	m := newTransportModel(transportLink{quicRate: fastRate, tcpRate: fastRate, queueDelay: 200 * ms}, &TransportHistory{AllowsQUIC: true})
	for range maxStandbyConnections - 1 {
		m.AddConnection(0, 0, 40*ms).MarkOpen(0)
	}
	m.runFor(t, 2*second)
	require.Zero(t, m.quicDialCount)
}

func TestPathThatDoesNotAllowQUICNeverDialsIt(t *testing.T) {
	m := newTransportModel(transportLink{quicRate: fastRate, tcpRate: slowRate, isLossy: true}, &TransportHistory{PrefersQUIC: true})
	m.runFor(t, 5*second)
	require.Zero(t, m.quicDialCount)
}
