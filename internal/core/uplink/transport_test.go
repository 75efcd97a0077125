package uplink

import (
	"maps"
	"slices"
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
	// flowLifetime, unless it is 0, is the age at which a QUIC connection is blocked.
	flowLifetime time.Duration
	tcp          TCPProperties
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
	dialCounts                  map[Dial]int
	peakCount, reservationCount int
}

const transportChunkBytes = 75_000

func newTransportModel(link transportLink, transports *Transports, isQUIC bool) *transportModel {
	m := &transportModel{
		Scheduler: NewScheduler(1, true), link: link, dialCounts: map[Dial]int{},
		queues: map[*Connection][]protocol.Frame{}, ackedBytes: map[*Connection]int64{},
	}
	m.SetTransports(0, transports)
	if link.tcp.SegmentBytes > 0 {
		m.SetTCPProperties(0, link.tcp)
	}
	m.AddConnection(0, 0, 40*ms).MarkOpen(0, isQUIC)
	return m
}

func (m *transportModel) getLag() time.Duration {
	return m.now - time.Duration(m.assembler.GetNextOffset()/transportChunkBytes)*chunkInterval
}

func (m *transportModel) run(t *testing.T, duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += busyPollInterval {
		for ; time.Duration(m.addedCount)*chunkInterval <= m.now && m.HasRoom(m.written); m.addedCount++ {
			m.AddChunk(m.now, protocol.NewChunk(m.written, make([]byte, transportChunkBytes)))
			m.written += transportChunkBytes
		}
		m.SetLag(m.now, max(0, m.getLag()))
		dials, _ := m.Update(m.now)
		for _, c := range dials {
			m.dialCounts[c.Dial]++
			if isQUIC := c.Dial != DialTCP && m.link.quicRate > 0; isQUIC || c.Dial != DialQUIC && m.link.tcpRate > 0 {
				c.MarkConnected(m.now, 40*ms)
				c.MarkOpen(m.now, isQUIC)
			} else {
				m.RemoveConnection(m.now, c)
			}
		}
		for c, frame := m.TakeFrame(m.now); c != nil; c, frame = m.TakeFrame(m.now) {
			m.queues[c] = append(m.queues[c], frame)
		}
		m.deliverFrames(t)
		m.peakCount = max(m.peakCount, len(m.paths[0].connections))
	}
}

func (m *transportModel) deliverFrames(t *testing.T) {
	rate := m.link.tcpRate
	if m.paths[0].transport.isQUIC {
		rate = m.link.quicRate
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
		if receipt.AssembledOffset = m.assembler.GetNextOffset(); c.isQUIC {
			c.SetQUICProgress(m.now, QUICProgress{AckedBytes: m.ackedBytes[c], RoundTrip: 40 * ms, IsReordering: m.link.isReordering})
		}
		m.MarkHeard(m.now, c)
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

func TestPathEndsOnTheTransportThatDelivers(t *testing.T) {
	const fast, slow = 2_000_000, 300_000
	for name, test := range map[string]struct {
		link                 transportLink
		startsOnQUIC, isQUIC bool
		maxDialCount         int
		keepsUp              bool
	}{
		"both work":        {transportLink{quicRate: fast, tcpRate: fast}, true, true, 0, true},
		"TCP won the race": {transportLink{quicRate: fast, tcpRate: fast}, false, true, 1, true},
		"UDP is blocked":   {transportLink{tcpRate: fast}, false, false, 7, true},
		"UDP dies":         {transportLink{tcpRate: fast}, true, false, 12, true},
		"UDP flows expire": {transportLink{quicRate: fast, tcpRate: fast, flowLifetime: 100 * ms}, true, false, 8, true},
		"UDP is limited":   {transportLink{quicRate: slow, tcpRate: fast}, true, false, 5, true},
		"UDP is reordered": {transportLink{quicRate: fast, tcpRate: fast, isReordering: true}, true, false, 1, true},
		"TCP is blocked":   {transportLink{quicRate: slow}, true, true, 2, false},
		"the link is slow": {transportLink{quicRate: slow, tcpRate: slow}, true, true, 12, false},
	} {
		m := newTransportModel(test.link, &Transports{AllowsQUIC: true, AllowsTCP: true}, test.startsOnQUIC)
		m.run(t, 60*second)
		status := m.GetPathStatus(m.now, 0)
		assert.Equal(t, test.isQUIC, status.IsQUIC, name)
		assert.Equal(t, 1, status.ConnectionCount, name)
		assert.Equal(t, test.keepsUp, m.getLag() < second, name)
		assert.LessOrEqual(t, m.dialCounts[DialTCP]+m.dialCounts[DialQUIC]+m.dialCounts[DialRace]+m.dialCounts[DialProbe], test.maxDialCount, name)
	}
}

func TestRareLossOfAUDPFlowKeepsQUIC(t *testing.T) {
	m := newTransportModel(transportLink{quicRate: 2_000_000, tcpRate: 2_000_000, flowLifetime: minFlowLifetime + second}, &Transports{AllowsQUIC: true, AllowsTCP: true}, true)
	m.run(t, 4*minFlowLifetime)
	require.Equal(t, map[Dial]int{DialProbe: 3}, m.dialCounts)
}

func TestFixedTransportIsNeverLeft(t *testing.T) {
	m := newTransportModel(transportLink{tcpRate: 2_000_000}, &Transports{AllowsQUIC: true}, true)
	m.run(t, 5*second)
	require.Equal(t, []Dial{DialQUIC}, slices.Collect(maps.Keys(m.dialCounts)))
}

func TestOneTCPConnectionClearsTheBacklogOfAnOutage(t *testing.T) {
	m := newTransportModel(transportLink{tcpRate: 1_125_000}, &Transports{AllowsTCP: true}, false)
	m.now = 4 * second // The attempt starts with this backlog.
	m.MarkHeard(m.now, m.paths[0].connections[0])
	m.run(t, 12*second)
	require.Less(t, m.getLag(), second)
	require.Equal(t, 1, m.peakCount)
}

func TestBBRGetsNoFurtherConnections(t *testing.T) {
	for toleratesLoss, expectsPool := range map[bool]bool{false: true, true: false} {
		m := newTransportModel(transportLink{tcpRate: 400_000, tcp: TCPProperties{DefaultSegmentBytes, toleratesLoss}}, &Transports{AllowsTCP: true}, false)
		m.run(t, 10*second)
		require.Equal(t, expectsPool, m.peakCount > 1, "toleratesLoss=%v", toleratesLoss)
	}
}

func TestStandbyConnectionsFollowKeyframesAndPacketSize(t *testing.T) {
	require.Equal(t, 4, CountStandbyConnections(312_000, DefaultSegmentBytes, 80*ms))
	require.Equal(t, 1, CountStandbyConnections(50_000, DefaultSegmentBytes, 80*ms))
	require.Equal(t, 1, CountStandbyConnections(312_000, 9000, 80*ms))
	require.Equal(t, 1, CountStandbyConnections(312_000, DefaultSegmentBytes, 5*ms))
}
