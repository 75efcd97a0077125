package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
)

// packetLoad is a message every interval, of which those of the first backlog are sent at once.
type packetLoad struct {
	lane                        env.Lane
	payloadBytes                int
	interval, backlog, duration time.Duration
}

// measurePacketLoad reports the latencies on a link that is open and idle, by halves of the run.
func measurePacketLoad(b *testing.B, congestionControl string, path packetnet.Path, load packetLoad) {
	sender, receiver := newPacketPair(b, congestionControl, path)
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, load.lane, 0, nil)
	receiver.requireMessage(sender, 0)
	time.Sleep(time.Second)
	var latencies []time.Duration
	payload, startTime := make([]byte, load.payloadBytes), time.Now()
	receiver.loop.Run(func() {
		receiver.onMessage = func(message receivedMessage) {
			latencies = append(latencies, time.Since(startTime)-time.Duration(message.index))
		}
	})
	messageCount := 0
	for offset := -load.backlog; offset < load.duration; offset += load.interval {
		time.Sleep(time.Until(startTime.Add(offset)))
		sender.sendMessage(receiver, load.lane, int(time.Since(startTime)), payload)
		messageCount++
	}
	droppedCount := sender.readMetric("baton_peer_dropped_messages_total")
	waitUntil(b, func() (isComplete bool) {
		receiver.loop.Run(func() { isComplete = len(latencies) == messageCount-int(droppedCount) })
		return isComplete
	})
	b.ReportMetric(droppedCount, "dropped")
	b.ReportMetric(slices.Max(latencies[:len(latencies)/2]).Seconds()*1e3, "first-max-ms")
	latencies = slices.Sorted(slices.Values(latencies[len(latencies)/2:]))
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "second-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "second-p99-ms")
	b.ReportMetric(sender.readMetric("baton_peer_connections"), "connections")
	b.ReportMetric(100*sender.readMetric("baton_peer_retransmitted_packets_total")/max(1, sender.readMetric("baton_peer_sent_packets_total")), "loss-%")
	b.ReportMetric(sender.readMetric("baton_peer_resent_bytes_total")/1e6, "resent-MB")
}

func newMediaLoad(streamCount int) packetLoad {
	return packetLoad{env.LaneMedia, chunkBytes, 100 * time.Millisecond / time.Duration(streamCount), 400 * time.Millisecond, 14 * time.Second}
}

// BenchmarkFailover moves streams of 6 Mbps, each with a backlog, onto a link of 80 ms.
func BenchmarkFailover(b *testing.B) {
	for _, congestionControl := range []string{"cubic", "bbr"} {
		for _, lossPercent := range []float64{0, 0.1, 0.5} {
			for _, streamCount := range []int{30, 100} {
				b.Run(fmt.Sprintf("%s/loss=%v/streams=%d", congestionControl, lossPercent, streamCount), func(b *testing.B) {
					measurePacketLoad(b, congestionControl, packetnet.Path{Delay: 40 * time.Millisecond, LossRate: lossPercent / 100}, newMediaLoad(streamCount))
				})
			}
		}
	}
}

// BenchmarkBottleneck offers 42 or 54 Mbit/s to a drop-tail link of 50.
func BenchmarkBottleneck(b *testing.B) {
	for _, congestionControl := range []string{"cubic", "bbr"} {
		for _, queueDelay := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
			for _, streamCount := range []int{7, 9} {
				b.Run(fmt.Sprintf("%s/queue=%v/streams=%d", congestionControl, queueDelay, streamCount), func(b *testing.B) {
					bottleneck := &packetnet.Bottleneck{BitsPerSecond: 50e6, MaxQueueDelay: queueDelay}
					measurePacketLoad(b, congestionControl, packetnet.Path{Delay: 40 * time.Millisecond, Bottleneck: bottleneck}, newMediaLoad(streamCount))
				})
			}
		}
	}
}

// BenchmarkSparseLoss sends small messages so rarely that no later packet reveals a loss.
func BenchmarkSparseLoss(b *testing.B) {
	for _, lane := range []env.Lane{env.LaneControl, env.LaneMedia} {
		b.Run(fmt.Sprintf("lane=%d", lane), func(b *testing.B) {
			measurePacketLoad(b, "cubic", packetnet.Path{Delay: 20 * time.Millisecond, LossRate: 0.05}, packetLoad{lane, 200, 300 * time.Millisecond, 0, 40 * time.Second})
		})
	}
}
