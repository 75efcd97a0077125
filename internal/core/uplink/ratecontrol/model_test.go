package ratecontrol

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	ms     = time.Millisecond
	second = time.Second

	modelStep          = 250 * time.Microsecond
	modelPollInterval  = 10 * ms
	modelLoneAckDelay  = 25 * ms
	modelFrameInterval = second / 30
	modelPayloadBytes  = 1220
	modelWireBytes     = 1280
)

// modelLink is an access link with a drop-tail queue.
type modelLink struct {
	megabits float64
	// maxMegabits, if set, makes the rate change each second, to between megabits and this.
	maxMegabits                   float64
	roundTrip, queueDelay, jitter time.Duration
	lossRate                      float64
	// fadeInterval is the mean time between losses of everything for 50 ms.
	fadeInterval time.Duration
	outage       [2]time.Duration
	// bulkStart is when a CUBIC upload starts, relative to the stream, if hasBulkUpload is set.
	hasBulkUpload bool
	bulkStart     time.Duration
	// updateModel, if set, may change the link and the bitrate at each second of the stream.
	updateModel func(m *model, elapsed time.Duration)
}

type modelPacket struct {
	number, unit int
	at           time.Duration
}

// model sends frames over one QUIC stream, with RFC 9002's loss detection, to a node that polls its socket.
type model struct {
	modelLink
	random, rateRandom *rand.Rand
	controller         *Controller
	now                time.Duration

	// At a mediaMegabits of 0 the sender has only heartbeats, like an unused path of a bond.
	mediaMegabits, currentMegabits float64
	idleAt, fadeUntil, arrivalAt   time.Duration

	// A unit is the payload of one packet. frameEnds has the number of units up to each frame's end.
	frameEnds            []int
	nextUnit, nextNumber int
	repeatCount          int
	lostUnits            []int
	// unacked has send times, and the other two arrival times.
	unacked, toNode, toSender []modelPacket
	largestAcked, probeCount  int
	roundTripSample, sentAt   time.Duration

	hasUnit      map[int]bool
	orderedCount int
	// delays has each frame's time from its generation until the node has it.
	delays []time.Duration
	// orderedCounts and bulkCounts have the cumulative packets at each second.
	orderedCounts, bulkCounts []int
	bulk                      modelBulkUpload
}

// runModel generates megabits per second for duration, with 20% of each 2 s in a keyframe.
func runModel(seed uint64, megabits float64, duration time.Duration, link modelLink) *model {
	const start = 10 * second
	m := &model{modelLink: link, random: rand.New(rand.NewPCG(seed, 0)), rateRandom: rand.New(rand.NewPCG(seed, 1)), hasUnit: map[int]bool{}, mediaMegabits: megabits, currentMegabits: link.megabits, largestAcked: -1}
	m.queueDelay, m.bulk.window, m.bulk.threshold = cmp.Or(link.queueDelay, 250*ms), 10, math.Inf(1)
	m.outage = [2]time.Duration{start + link.outage[0], start + link.outage[1]}
	for units := 0.0; m.now < start+duration; m.now += modelStep {
		if m.hasBulkUpload && m.now >= start+m.bulkStart {
			m.runBulkUpload()
		}
		if m.now < start {
			continue
		}
		if m.controller == nil {
			m.roundTripSample = m.roundTrip + max(0, m.idleAt-m.now) + modelPollInterval/2
			m.controller = New(m.now, m.roundTripSample)
		}
		if m.updateModel != nil && m.now%second == 0 {
			m.updateModel(m, m.now-start)
		}
		if m.now-start >= time.Duration(len(m.frameEnds))*modelFrameInterval {
			share := 0.8 / 59
			if len(m.frameEnds)%60 == 0 {
				share = 0.2
			}
			if len(m.frameEnds)%25 == 0 && m.mediaMegabits == 0 {
				units++
			}
			units += share * m.mediaMegabits * 250_000 / modelPayloadBytes
			m.frameEnds = append(m.frameEnds, int(units))
		}
		m.updateLink()
		m.receivePackets(start)
		m.receiveAcks()
		m.sendPackets()
	}
	for len(m.delays) < len(m.frameEnds) {
		m.delays = append(m.delays, duration-time.Duration(len(m.delays))*modelFrameInterval)
	}
	return m
}

func (m *model) updateLink() {
	if m.now%second == 0 {
		m.currentMegabits = m.megabits + m.rateRandom.Float64()*max(0, m.maxMegabits-m.megabits)
		m.orderedCounts, m.bulkCounts = append(m.orderedCounts, m.orderedCount), append(m.bulkCounts, m.bulk.ackedCount)
	}
	if m.fadeInterval > 0 && m.random.Float64() < float64(modelStep)/float64(m.fadeInterval) {
		m.fadeUntil = m.now + 50*ms
	}
}

func (m *model) isDown() bool {
	return m.now < m.fadeUntil || m.outage[0] <= m.now && m.now < m.outage[1]
}

// transmitPacket returns the time of arrival at the node. Jitter keeps the order.
func (m *model) transmitPacket() (arrivalAt time.Duration, isDelivered bool) {
	if m.isDown() || m.idleAt-m.now > m.queueDelay {
		return 0, false
	}
	m.idleAt = max(m.idleAt, m.now) + time.Duration(8*modelWireBytes*1000/m.currentMegabits)
	m.arrivalAt = max(m.arrivalAt, m.idleAt+m.roundTrip/2+time.Duration(m.random.Float64()*float64(m.jitter)))
	return m.arrivalAt, m.random.Float64() >= m.lossRate
}

func (m *model) sendPackets() {
	if len(m.unacked) > 0 && m.now-m.sentAt > (m.roundTripSample*5/4+25*ms)<<m.probeCount {
		m.probeCount++
		m.sendUnit(m.unacked[0].unit)
		m.unacked = m.unacked[1:]
	}
	defer func() { m.controller.SetBacklog(m.now, m.nextUnit < m.frameEnds[len(m.frameEnds)-1]) }()
	for m.controller.CanSend(m.now, len(m.unacked)*packetBytes) {
		switch {
		case len(m.lostUnits) > 0:
			m.sendUnit(m.lostUnits[0])
			m.lostUnits = m.lostUnits[1:]
		case m.nextUnit < m.frameEnds[len(m.frameEnds)-1]:
			m.sendUnit(m.nextUnit)
			m.nextUnit++
		default:
			return
		}
	}
}

func (m *model) sendUnit(unit int) {
	isRepeated := m.controller.RecordSend(m.now, int64(m.nextNumber), packetBytes)
	m.unacked, m.sentAt = append(m.unacked, modelPacket{m.nextNumber, unit, m.now}), m.now
	arrivalAt, isDelivered := m.transmitPacket()
	if isRepeated {
		m.repeatCount++
		repeatArrivalAt, isRepeatDelivered := m.transmitPacket()
		if !isDelivered {
			arrivalAt, isDelivered = repeatArrivalAt, isRepeatDelivered
		}
	}
	if isDelivered {
		m.toNode = append(m.toNode, modelPacket{m.nextNumber, unit, arrivalAt})
	}
	m.nextNumber++
}

func (m *model) receivePackets(start time.Duration) {
	for ; m.now%modelPollInterval == 0 && len(m.toNode) > 0 && m.toNode[0].at <= m.now; m.toNode = m.toNode[1:] {
		m.hasUnit[m.toNode[0].unit] = true
		ackedAt := m.now + m.roundTrip/2
		if m.mediaMegabits == 0 {
			ackedAt += modelLoneAckDelay
		}
		m.toSender = append(m.toSender, modelPacket{number: m.toNode[0].number, at: ackedAt})
	}
	for ; m.hasUnit[m.orderedCount]; m.orderedCount++ {
		delete(m.hasUnit, m.orderedCount)
	}
	for len(m.delays) < len(m.frameEnds) && m.frameEnds[len(m.delays)] <= m.orderedCount {
		m.delays = append(m.delays, m.now-start-time.Duration(len(m.delays))*modelFrameInterval)
	}
}

// receiveAcks takes the acks that were lost in an outage together with the first one after it.
func (m *model) receiveAcks() {
	count := 0
	for count < len(m.toSender) && m.toSender[count].at <= m.now {
		count++
	}
	var acked []int
	if count > 0 && m.toSender[count-1].at == m.now && !m.isDown() {
		for _, packet := range m.toSender[:count] {
			if index := slices.IndexFunc(m.unacked, func(p modelPacket) bool { return p.number == packet.number }); index >= 0 {
				m.roundTripSample, m.largestAcked, m.probeCount = m.now-m.unacked[index].at, packet.number, 0
				acked, m.unacked = append(acked, packet.number), slices.Delete(m.unacked, index, index+1)
			}
		}
		m.toSender = m.toSender[count:]
	}
	for len(m.unacked) > 0 && (m.unacked[0].number <= m.largestAcked-3 || m.unacked[0].number < m.largestAcked && m.now-m.unacked[0].at > m.roundTripSample*9/8) {
		m.controller.RecordLoss(int64(m.unacked[0].number))
		m.lostUnits, m.unacked = append(m.lostUnits, m.unacked[0].unit), m.unacked[1:]
	}
	for _, number := range acked {
		m.controller.RecordAck(m.now, int64(number), packetBytes)
	}
}

// modelBulkUpload follows RFC 9438, and leaves slow start at the first sign of a queue.
type modelBulkUpload struct {
	window, threshold, maxWindow, renoWindow float64
	reducedAt                                time.Duration
	feedback                                 []modelFeedback
	ackedCount                               int
}

type modelFeedback struct {
	sentAt, at  time.Duration
	isDelivered bool
}

func (m *model) runBulkUpload() {
	b := &m.bulk
	for ; len(b.feedback) > 0 && b.feedback[0].at <= m.now; b.feedback = b.feedback[1:] {
		switch feedback := b.feedback[0]; {
		case !feedback.isDelivered && feedback.sentAt > b.reducedAt:
			b.maxWindow, b.window, b.reducedAt = b.window, max(2, 0.7*b.window), m.now
			b.threshold, b.renoWindow = b.window, b.window
		case !feedback.isDelivered:
		case b.window < b.threshold:
			b.ackedCount, b.window = b.ackedCount+1, b.window+1
			if m.now-feedback.sentAt > m.roundTrip+16*ms {
				b.threshold, b.maxWindow, b.reducedAt = b.window, 0, m.now
			}
		default:
			target := 0.4*math.Pow((m.now-b.reducedAt).Seconds()-math.Cbrt(b.maxWindow*0.75), 3) + max(b.maxWindow, b.threshold)
			b.ackedCount, b.renoWindow = b.ackedCount+1, b.renoWindow+0.53/b.window
			b.window += min(0.5, max(0, max(target, b.renoWindow)-b.window)/b.window)
		}
	}
	for len(b.feedback) < int(b.window) {
		_, isDelivered := m.transmitPacket()
		b.feedback = append(b.feedback, modelFeedback{m.now, max(m.idleAt, m.now) + m.roundTrip, isDelivered})
	}
}

// getDelay returns the 99th percentile of the delays of the frames from start on.
func (m *model) getDelay(start time.Duration) time.Duration {
	sorted := slices.Sorted(slices.Values(m.delays[start/modelFrameInterval:]))
	return sorted[len(sorted)*99/100]
}

// getMegabits returns a flow's rate on the wire between two seconds.
func getMegabits(counts []int, startSecond, endSecond int) float64 {
	return float64(counts[endSecond]-counts[startSecond]) * modelWireBytes * 8e-6 / float64(endSecond-startSecond)
}
