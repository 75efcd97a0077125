package load

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/bench/report"
)

// steadyMargin separates a steady chunk from the start of its stream and from the first fault or drop.
const steadyMargin = 3 * time.Second

// GetMeasurements returns the metrics of the clients, after Run.
func (g *generator) GetMeasurements(_ struct{}, result *report.Measurements) error {
	for _, s := range g.streams {
		s.measure(g.plan.FirstFaultTime, result)
	}
	for index := range g.broadcasterLags {
		g.broadcasterLags[index].AddTo(&report.GetElement(&result.Broadcasters, index).HarnessLag)
	}
	for index := range g.readerLags {
		g.readerLags[index].AddTo(&report.GetElement(&result.Readers, index).HarnessLag)
	}
	return nil
}

func (s *stream) measure(firstFaultTime time.Duration, result *report.Measurements) {
	result.Merge(&report.Measurements{StreamIDs: []uint32{s.Encoder.StreamID}, ConnectionErrors: s.connectionErrors})
	if s.ChunkCount == 0 {
		return
	}
	m := meter{s, s.computeIdealSendTimes(), result}
	group := report.GetElement(&result.Broadcasters, s.GroupIndex)
	group.Start.Add(m.getDelay(s.Drops.GetTimeOutside(s.Start), m.getAckTime(0)))
	m.measureAcks(group, min(firstFaultTime, s.Drops.FindNext(0).Start)-steadyMargin)
	m.measureReconnects(group)
	m.measureRecoveries(group)
	m.recordFailure("broadcaster", s.err)
	for _, r := range s.readers {
		if r.isStarted {
			m.measureReader(r, report.GetElement(&result.Readers, r.GroupIndex))
			m.recordFailure("reader", r.err)
		}
	}
}

// computeIdealSendTimes returns when each chunk would finish leaving a FIFO link. The times are
// on the link's uptime clock, which stops during drops.
func (s *stream) computeIdealSendTimes() []time.Duration {
	times := make([]time.Duration, s.ChunkCount)
	var idleTime time.Duration
	bitsPerSecond := s.Group.GetBitsPerSecond()
	for sequence := range times {
		idleTime = max(idleTime, s.Drops.GetTimeOutside(s.GetGenerationTime(sequence)))
		idleTime += link.GetTransmissionTime(s.Encoder.GetLength(sequence), bitsPerSecond)
		times[sequence] = idleTime
	}
	return times
}

// meter derives samples from the records of one stream. An event that never happened has the
// time report.Missing.
type meter struct {
	*stream
	idealSendTimes []time.Duration
	result         *report.Measurements
}

func (m meter) getAckTime(sequence int) time.Duration {
	if sequence >= len(m.history.AckTimes) {
		return report.Missing
	}
	return m.history.AckTimes[sequence]
}

// getDelay returns the time from uptimeStart, on the uptime clock, to end, without downtime.
func (m meter) getDelay(uptimeStart, end time.Duration) time.Duration {
	if end == report.Missing {
		return report.Missing
	}
	return m.Drops.GetTimeOutside(end) - uptimeStart
}

func getLatency(start, end time.Duration) time.Duration {
	if end == report.Missing {
		return report.Missing
	}
	return end - start
}

func (m meter) measureAcks(group *report.Metrics, steadyEnd time.Duration) {
	var startupDelay, establishedDelay, worstGenerationTime time.Duration
	for sequence, idealSendTime := range m.idealSendTimes {
		generationTime, ackTime, length := m.GetGenerationTime(sequence), m.getAckTime(sequence), int64(m.Encoder.GetLength(sequence))
		delay := m.getDelay(idealSendTime, ackTime)
		if generationTime < m.Start+steadyMargin {
			startupDelay = max(startupDelay, delay)
		} else if delay > establishedDelay {
			establishedDelay, worstGenerationTime = delay, generationTime
		}
		m.result.GetSecond(generationTime).AckDelay.Add(delay)
		if generationTime >= m.Start+steadyMargin && generationTime <= steadyEnd {
			group.SteadyAckLatency.Add(getLatency(generationTime, ackTime))
		}
		group.GeneratedBytes += length
		m.result.GetSecond(generationTime).GeneratedBytes += length
		if ackTime != report.Missing {
			group.AckedBytes += length
			m.result.GetSecond(ackTime).AckedBytes += length
		}
	}
	group.MaxAckDelay.Add(max(startupDelay, establishedDelay))
	group.StartupAckDelay.Add(startupDelay)
	if m.GetGenerationTime(m.ChunkCount-1) >= m.Start+steadyMargin {
		group.EstablishedAckDelay.Add(establishedDelay)
		m.addTrace(establishedDelay, worstGenerationTime)
	}
}

func (m meter) addTrace(worstDelay, generationTime time.Duration) {
	trace := report.Trace{Stream: m.name, GroupIndex: m.GroupIndex, WorstDelay: report.Milliseconds(worstDelay), GeneratedAt: report.Milliseconds(generationTime)}
	for _, connection := range m.connectionTraces {
		connection.FirstAckAt = report.Milliseconds(m.getAckTime(connection.firstSequence))
		trace.Connections = append(trace.Connections, connection.ConnectionTrace)
	}
	m.result.Traces = append(m.result.Traces, trace)
}

func (m meter) measureReconnects(group *report.Metrics) {
	group.ReconnectCount += len(m.reconnects)
	for _, reconnect := range m.reconnects {
		second := m.result.GetSecond(reconnect.firstAttemptTime)
		second.ReconnectCount++
		if reconnect.awaitedSequence < m.ChunkCount {
			delay := m.getDelay(m.Drops.GetTimeOutside(reconnect.firstAttemptTime), m.getAckTime(reconnect.awaitedSequence))
			group.Resume.Add(delay)
			second.Resume.Add(delay)
		}
	}
	group.HandoffCount += len(m.handoffTimes)
	for _, handoffTime := range m.handoffTimes {
		m.result.GetSecond(handoffTime).HandoffCount++
	}
}

// measureRecoveries omits a drop that begins during a backlog.
func (m meter) measureRecoveries(group *report.Metrics) {
	isLive := func(sequence int) bool {
		return m.getDelay(m.idealSendTimes[sequence], m.getAckTime(sequence)) < time.Second
	}
	for _, drop := range m.Drops {
		// This chunk cannot have left the link before the drop.
		uptime := m.Drops.GetTimeOutside(drop.Start)
		first, _ := slices.BinarySearch(m.idealSendTimes, uptime+1)
		if first == 0 || drop.End > m.GetGenerationTime(m.ChunkCount-1) || m.GetGenerationTime(first) < drop.Start-time.Second || !isLive(max(0, first-10)) {
			continue
		}
		linkTime := link.GetTransmissionTime(m.Encoder.GetLength(first), m.Group.GetBitsPerSecond())
		group.Recovery.Add(m.getDelay(uptime+linkTime, m.getAckTime(first)))
	}
}

func (m meter) measureReader(r *reader, group *report.Metrics) {
	if r.log.FirstSequence >= m.ChunkCount {
		return
	}
	firstReceiveTime, receiveTimes := report.Missing, slices.Repeat([]time.Duration{report.Missing}, m.ChunkCount)
	for _, chunk := range slices.Backward(r.log.Chunks) {
		if chunk.Sequence >= 0 && chunk.Sequence < m.ChunkCount {
			firstReceiveTime, receiveTimes[chunk.Sequence] = chunk.ReceiveTime, chunk.ReceiveTime
		}
	}
	group.Start.Add(m.getDelay(m.Drops.GetTimeOutside(r.Start), firstReceiveTime))
	var delays []time.Duration
	for sequence := r.log.FirstSequence; sequence < m.ChunkCount; sequence++ {
		if m.GetGenerationTime(sequence) >= r.Start {
			delays = append(delays, m.getDelay(m.idealSendTimes[sequence], receiveTimes[sequence]))
		}
		if ackTime := m.getAckTime(sequence); ackTime > r.Start && ackTime != report.Missing {
			group.ReadLag.Add(getLatency(ackTime, receiveTimes[sequence]))
		}
	}
	if len(delays) > 0 {
		group.MaxReadDelay.Add(slices.Max(delays))
	}
}

func (m meter) recordFailure(role string, err error) {
	if err != nil {
		m.result.UnfinishedClientCount++
		m.result.AddEvidence(fmt.Sprintf("%s: %s did not finish: %v", m.name, role, err))
	}
}
