package load

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

const millisecond = time.Millisecond

func createPlan(t *testing.T, text string) *workload.Plan {
	parsed, err := workload.Parse([]byte(text))
	require.NoError(t, err)
	return workload.NewPlan(parsed)
}

// createStream returns a connected stream that generates a 1000-byte chunk at 0 s, 1 s and so on
// up to 9 s. Each takes 100 ms to send. Its link is down from 7.5 s to 8.5 s.
func createStream(t *testing.T) (*workload.Plan, *stream) {
	plan := createPlan(t, `
duration_s: 10
broadcasters: [{start_s: 0, bitrate_kbps: 8, chunk_interval_ms: 1000, bandwidth_kbps: 80}]
readers: [{start_s: 6.05}]
faults: [{type: disconnect, at_s: 7.5, duration_s: 1}]`)
	s := newStream("test", plan.Streams[0])
	s.recordAttempt(0)
	s.recordResume(&plan.Nodes[0], 1, 0, 20*millisecond)
	s.history.RecordSend(10000, 0)
	for sequence := range 8 {
		s.history.RecordAck(s.Encoder.GetOffset(sequence+1), s.GetGenerationTime(sequence)+time.Duration(150+sequence)*millisecond)
	}
	return plan, s
}

func measureStream(plan *workload.Plan, s *stream) *report.Report {
	var measurements report.Measurements
	s.measure(plan.FirstFaultTime, &measurements)
	return report.New(plan, &measurements)
}

func requireSamples(t *testing.T, actual report.Samples, expectedMs ...time.Duration) {
	t.Helper()
	var expected report.Samples
	for _, value := range expectedMs {
		expected.Add(value * millisecond)
	}
	require.Equal(t, expected, actual)
}

func TestMetricsOfReconnectedStream(t *testing.T) {
	plan, s := createStream(t)
	s.recordAttempt(7400 * millisecond)
	s.recordAttempt(8550 * millisecond)
	s.recordResume(&plan.Nodes[1], 2, 8000, 8700*millisecond)
	s.history.RecordAck(9000, 8900*millisecond)
	s.history.RecordAck(10000, 9200*millisecond)
	r := s.readers[0]
	r.isStarted, r.log.FirstSequence = true, 6
	for index, receiveTimeMs := range []time.Duration{7000, 7150, 8930, 9210} {
		r.log.RecordChunk(protocol.NewChunk(s.Encoder.GetOffset(6+index), s.Encoder.GeneratePayload(6+index)), receiveTimeMs*millisecond)
	}

	result := measureStream(plan, s)
	requireSamples(t, result.MaxAckDelay, 8900-8600)
	requireSamples(t, result.Resume, 8900-7400-1000)
	requireSamples(t, result.SteadyAckLatency, 153, 154)
	requireSamples(t, result.Start, 150, 7000-6050)
	requireSamples(t, result.MaxReadDelay, 8930-8600)
	requireSamples(t, result.ReadLag, 7000-6156, 0, 30, 10)
	require.Equal(t, report.Totals{GeneratedBytes: 10000, AckedBytes: 10000, ReconnectCount: 1, HandoffCount: 1}, result.Totals)
	traces, err := json.Marshal(result.Traces)
	require.NoError(t, err)
	require.JSONEq(t, `[{"stream": "test", "group_index": 0, "worst_delay_ms": 300, "generated_at_ms": 8000, "connections": [
		{"node": "a/1", "previous_ack_at_ms": 0, "attempted_at_ms": 0, "resumed_at_ms": 20, "first_ack_at_ms": 150},
		{"node": "b/1", "previous_ack_at_ms": 7157, "attempted_at_ms": 7400, "resumed_at_ms": 8700, "first_ack_at_ms": 8900}]}]`, string(traces))
}

func TestUnfinishedSamplesAreMissing(t *testing.T) {
	plan, s := createStream(t)
	s.recordAttempt(7500 * millisecond)
	s.readers[0].isStarted, s.readers[0].log.FirstSequence = true, 6

	result := measureStream(plan, s)
	requireSamples(t, result.MaxAckDelay, 1e9)
	requireSamples(t, result.Resume, 1e9)
	requireSamples(t, result.Start, 150, 1e9)
	requireSamples(t, result.MaxReadDelay, 1e9)
	requireSamples(t, result.ReadLag, 1e9, 1e9)
	require.Equal(t, report.Totals{GeneratedBytes: 10000, AckedBytes: 8000, ReconnectCount: 1}, result.Totals)
}

func TestNoResumeSampleWithNothingToResend(t *testing.T) {
	plan, s := createStream(t)
	s.recordAttempt(9500 * millisecond)
	s.recordResume(&plan.Nodes[0], 2, 10000, 9700*millisecond)

	result := measureStream(plan, s)
	requireSamples(t, result.Resume)
	requireSamples(t, result.MaxAckDelay, 9700-8600)
	require.Zero(t, result.HandoffCount)
}
