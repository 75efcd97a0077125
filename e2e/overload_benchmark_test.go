package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

// BenchmarkSmallStreamOverload has three nodes on one CPU, which carries about 800 streams of 64 kbps.
// 600 are established, and 1,600 more arrive in 4 s: eight times as many as fit. Refused ones retry.
func BenchmarkSmallStreamOverload(b *testing.B) {
	const establishedCount, newCount, arrivalDuration, observedDuration = 600, 1600, 4 * time.Second, 10 * time.Second
	cluster, established := startOneCPULoad(b, establishedCount)
	b.ReportMetric(measureCPUPercent(cluster, func() { time.Sleep(time.Second) }), "load-before-%")

	var mutex sync.Mutex
	answerDelays, admitted := slices.Repeat([]time.Duration{time.Minute}, newCount), &liveLoad{}
	var arrivals sync.WaitGroup
	arrivals.Go(func() {
		for index, firstAt := 0, time.Now(); index < newCount; index++ {
			startedAt := firstAt.Add(time.Duration(index) * arrivalDuration / newCount)
			time.Sleep(time.Until(startedAt))
			recordAnswer := func() {
				mutex.Lock()
				defer mutex.Unlock()
				answerDelays[index] = min(answerDelays[index], time.Since(startedAt))
			}
			admitted.startStream(b, newClientConfig(cluster, index%3), fmt.Sprint("new-", index), 64_000, client.PublisherOptions{
				OnResume: func(client.ResumeEvent) { recordAnswer() },
				OnDisconnect: func(err error) {
					if protocol.GetCode(err) == protocol.CodeOverloaded {
						recordAnswer()
					}
				},
			})
		}
	})
	chunkCount, p99 := established.measureAcks(observedDuration)
	arrivals.Wait()
	b.ReportMetric(float64(p99.Milliseconds()), "burst-ack-p99-ms")
	b.ReportMetric(float64(chunkCount)/observedDuration.Seconds()/liveChunksPerSecond, "burst-established-streams")

	var admittedChunkCount int
	arrivals.Go(func() { admittedChunkCount, _ = admitted.measureAcks(observedDuration) })
	b.ReportMetric(measureCPUPercent(cluster, func() { chunkCount, p99 = established.measureAcks(observedDuration) }), "load-after-%")
	arrivals.Wait()
	b.ReportMetric(float64(p99.Milliseconds()), "later-ack-p99-ms")
	b.ReportMetric(float64(chunkCount+admittedChunkCount)/observedDuration.Seconds()/liveChunksPerSecond, "later-streams")
	mutex.Lock()
	defer mutex.Unlock()
	sorted := slices.Sorted(slices.Values(answerDelays))
	b.ReportMetric(float64(sorted[newCount/2].Milliseconds()), "answer-p50-ms")
	b.ReportMetric(float64(sorted[newCount*99/100].Milliseconds()), "answer-p99-ms")
}
