package loadmodel

import (
	"slices"
	"time"
)

// Measurement covers one interval of a run.
type Measurement struct {
	// AckP99 is over all chunks that were acked.
	AckP99 time.Duration
	// AckedStreams is the commit rate in streams of 6 Mbps.
	AckedStreams float64
	// SentRatio is the appended bytes between nodes per acked byte: 2 for three copies.
	SentRatio float64
	// Cores is the mean CPU use of a node.
	Cores float64
	// Closes counts the established sessions that a node closed, and Refusals the new ones that it refused.
	Dials, Rolls, Handoffs, Closes, Refusals, Redirects int
	// AckedChunks counts each chunk once.
	AckedChunks int
}

// Measure runs the cluster for duration.
func (c *Cluster) Measure(duration time.Duration) Measurement {
	c.ackDelays, c.appendedBytes, c.ackedBytes = nil, 0, 0
	before := c.sumCounts()
	c.RunFor(duration)
	after := c.sumCounts()
	return Measurement{
		AckP99:       getPercentile(c.ackDelays, 99),
		AckedStreams: float64(c.ackedBytes) / StreamRate / duration.Seconds(),
		SentRatio:    float64(c.appendedBytes) / float64(max(c.ackedBytes, 1)),
		Cores:        (after.Cores - before.Cores) / duration.Seconds() / float64(len(c.Nodes)),
		Dials:        after.Dials - before.Dials, Rolls: after.Rolls - before.Rolls, Handoffs: after.Handoffs - before.Handoffs,
		Closes: after.Closes - before.Closes, Refusals: after.Refusals - before.Refusals, Redirects: after.Redirects - before.Redirects, AckedChunks: len(c.ackDelays),
	}
}

// sumCounts returns the totals since the start, with CPU seconds in Cores.
func (c *Cluster) sumCounts() Measurement {
	counters := c.ListCounters()
	sum := Measurement{Dials: counters["sim_dials"], Rolls: counters["baton_segment_rolls_total"]}
	for _, node := range c.Nodes {
		sum.Cores += node.CPU.UsedTime.Seconds()
	}
	for _, p := range c.Publishers {
		sum.Handoffs, sum.Closes = sum.Handoffs+p.HandoffCount, sum.Closes+p.closeCount
		sum.Refusals, sum.Redirects = sum.Refusals+p.RefusalCount, sum.Redirects+p.redirectCount
	}
	return sum
}

// GetMeanCopyLag returns the bytes that lack a third copy, as a duration of all admitted streams.
func (c *Cluster) GetMeanCopyLag() time.Duration {
	var trailingBytes, bytesPerSecond float64
	for _, node := range c.Nodes {
		if node.IsRunning() {
			trailingBytes += node.GetGauge("baton_trailing_bytes")
		}
	}
	for _, p := range c.Publishers.ListAdmitted() {
		bytesPerSecond += float64(p.Media.BytesPerSecond)
	}
	return time.Duration(trailingBytes / max(bytesPerSecond, 1) * float64(time.Second)).Round(time.Millisecond)
}

// Group is some publishers of a cluster.
type Group []*Publisher

// Select returns the publishers for which isSelected holds.
func (g Group) Select(isSelected func(*Publisher) bool) Group {
	return slices.DeleteFunc(slices.Clone(g), func(p *Publisher) bool { return !isSelected(p) })
}

// ListAdmitted returns the publishers that have resumed since their last refusal.
func (g Group) ListAdmitted() Group { return g.Select(func(p *Publisher) bool { return p.isAdmitted }) }

// ResetDelays discards the delays so far.
func (g Group) ResetDelays() {
	for _, p := range g {
		p.maxAckDelay = 0
	}
}

// GetAckDelay returns a percentile, over the publishers, of each one's worst ack delay. A chunk
// without an ack counts at its age.
func (g Group) GetAckDelay(percent int) time.Duration {
	return g.getPercentile(percent, func(p *Publisher) time.Duration { return max(p.maxAckDelay, p.getBacklog()) })
}

// GetBacklog returns a percentile of the age of each publisher's oldest unacked chunk.
func (g Group) GetBacklog(percent int) time.Duration {
	return g.getPercentile(percent, (*Publisher).getBacklog)
}

func (g Group) getPercentile(percent int, getDelay func(*Publisher) time.Duration) time.Duration {
	delays := make([]time.Duration, len(g))
	for index, p := range g {
		delays[index] = getDelay(p)
	}
	return getPercentile(delays, percent)
}

// getPercentile uses the nearest rank, and sorts delays.
func getPercentile(delays []time.Duration, percent int) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[max(0, (len(delays)*percent+99)/100-1)].Round(time.Millisecond)
}
