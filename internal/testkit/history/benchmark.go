package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

const (
	pollInterval = 250 * time.Millisecond
	// auditEndDelay lets every node learn that the audit after the cold start has ended.
	auditEndDelay = 13 * time.Second
)

// Benchmark measures the restart and the repair of the first node of a cluster.
type Benchmark struct {
	Cluster *localcluster.Cluster
	Streams []Streams
	// ListingCount is the number of listings whose cost is averaged. 0 skips them.
	ListingCount int
	// Window is the time over which the cost of a restart is summed. 0 skips the restarts.
	Window time.Duration
	// RepairTimeout limits the wait for the repair of the wiped node. 0 skips the wipe.
	RepairTimeout time.Duration
	// LinkBitsPerSecond limits what the wiped node receives, unless it is 0.
	LinkBitsPerSecond float64
	Output            io.Writer
}

// Run adds the streams and prints one line per measurement.
func (b Benchmark) Run(ctx context.Context) error {
	start := time.Now()
	err := AddToCluster(ctx, b.Cluster, b.Streams...)
	if err != nil {
		return err
	}
	fmt.Fprintf(b.Output, "generation: %.1f s\n", time.Since(start).Seconds())
	for start = time.Now(); time.Since(start) < time.Minute && sleep(ctx, pollInterval); {
		status, err := b.readStatus(ctx)
		if err == nil && status.UnderReplicatedSegments == 0 {
			fmt.Fprintf(b.Output, "cold start: count_is_zero_s=%.1f\n", time.Since(start).Seconds())
			break
		}
	}
	sleep(ctx, auditEndDelay)
	if b.ListingCount > 0 {
		err := b.measureListing(ctx)
		if err != nil {
			return err
		}
	}
	if b.Window > 0 {
		err := b.measureRestarts(ctx)
		if err != nil {
			return err
		}
	}
	if b.RepairTimeout > 0 {
		return b.measureRepair(ctx)
	}
	return context.Cause(ctx)
}

func sleep(ctx context.Context, delay time.Duration) (isCompleted bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func (b Benchmark) readStatus(ctx context.Context) (status protocol.ClusterStatus, err error) {
	config := client.Config{Servers: localcluster.ListURLs(b.Cluster.Nodes[1]), Token: b.Cluster.Token}
	err = client.Call(ctx, config, http.MethodGet, "/v1/cluster", nil, &status)
	return status, err
}

// sumUsage returns the CPU time of all nodes, and the highest peak RSS of any.
func (b Benchmark) sumUsage() (total localcluster.Usage) {
	for _, node := range b.Cluster.Nodes {
		usage := node.GetUsage()
		total.CPUTime, total.PeakRSSBytes = total.CPUTime+usage.CPUTime, max(total.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return total
}

func (b Benchmark) formatUsage(before localcluster.Usage) string {
	after := b.sumUsage()
	return fmt.Sprintf("cpu_s=%.1f peak_rss_mib=%d", (after.CPUTime - before.CPUTime).Seconds(), after.PeakRSSBytes>>20)
}

func (b Benchmark) measureRestarts(ctx context.Context) error {
	node := b.Cluster.Nodes[0]
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"idle", func() error { return nil }},
		{"restart after SIGKILL", func() error { return errors.Join(node.Kill(), node.Start()) }},
		{"restart after SIGTERM", func() error { return errors.Join(node.Terminate(), node.Start()) }},
		{"idle, with all sweeps running", func() error { return nil }},
	} {
		before, start := b.sumUsage(), time.Now()
		err := errors.Join(phase.run(), node.WaitUntilReady(ctx))
		if err != nil {
			return err
		}
		readyAfter := time.Since(start)
		sleep(ctx, b.Window-readyAfter)
		status, err := b.readStatus(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(b.Output, "%s: ready_s=%.1f %s final_count=%d\n", phase.name, readyAfter.Seconds(), b.formatUsage(before), status.UnderReplicatedSegments)
	}
	return nil
}

func (b Benchmark) countCopies(node *localcluster.Node) (copyCount, byteCount int) {
	clusterMap := buildMap(b.Cluster)
	for _, group := range b.Streams {
		for index := range group.Count {
			if group.HasCopy(clusterMap, index, node.ID) {
				copyCount, byteCount = copyCount+1, byteCount+group.SegmentBytes
			}
		}
	}
	return copyCount, byteCount
}

// measureRepair prints each milestone once. It returns an error if the count was 0 before the repair ended.
func (b Benchmark) measureRepair(ctx context.Context) (falseCountErr error) {
	node := b.Cluster.Nodes[0]
	copyCount, byteCount := b.countCopies(node)
	err := errors.Join(node.Kill(), os.RemoveAll(node.DataDirectory), node.SetConditions(faults.Conditions{LinkBitsPerSecond: b.LinkBitsPerSecond}), node.Start())
	if err != nil {
		return err
	}
	fmt.Fprintf(b.Output, "wipe: copies=%d mb=%d\n", copyCount, byteCount/1e6)
	before, start, isReached := b.sumUsage(), time.Now(), map[string]bool{}
	for !isReached["done"] && !isReached["timeout"] && sleep(ctx, pollInterval) {
		status, statusErr := b.readStatus(ctx)
		samples, metricsErr := node.ReadMetrics(ctx)
		repairedBytes, elapsed := samples["baton_repaired_bytes_total"], time.Since(start)
		reportMilestone := func(name string, holds bool) {
			if holds && !isReached[name] {
				isReached[name] = true
				fmt.Fprintf(b.Output, "  %s: after_s=%.1f count=%d repaired_mb=%.0f mb_per_s=%.1f %s\n",
					name, elapsed.Seconds(), status.UnderReplicatedSegments, repairedBytes/1e6, repairedBytes/1e6/elapsed.Seconds(), b.formatUsage(before))
			}
		}
		reportMilestone("timeout", elapsed > b.RepairTimeout)
		if statusErr != nil || metricsErr != nil {
			continue
		}
		isRepaired, isZero := repairedBytes >= float64(byteCount), status.UnderReplicatedSegments == 0
		if isZero && !isRepaired {
			falseCountErr = fmt.Errorf("the count was 0 after %v, with %.0f of %d bytes repaired", elapsed.Round(time.Second), repairedBytes, byteCount)
		}
		reportMilestone("first byte", repairedBytes > 0)
		reportMilestone("ready", samples["baton_ready"] == 1)
		reportMilestone("count complete", status.HasCompleteCounts)
		reportMilestone("repaired", isRepaired)
		reportMilestone("done", isRepaired && isZero && isReached["ready"])
	}
	return falseCountErr
}
