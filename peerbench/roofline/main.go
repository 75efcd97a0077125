// Command roofline measures the disk, loopback and CRC-32C limits of a Linux machine, and computes
// from them the most 6 Mbps streams that a core and the disk can carry with three replicas.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	replicaCount             = 3
	streamGigabytesPerSecond = 750_000 / 1e9
	chunkBytes               = 75_000 // 100 ms of a stream
	peerBatchBytes           = 256_000
)

// Names of the measurements.
const (
	directSmall   = "disk, direct 1 MiB"
	directLarge   = "disk, direct 8 MiB"
	bufferedSmall = "disk, buffered 1 MiB"
	plainChunk    = "TCP, 75 KB"
	plainBatch    = "TCP, 256 KB"
	tlsChunk      = "TLS, 75 KB"
	tlsBatch      = "TLS, 256 KB"
	checksumChunk = "CRC-32C, in cache"
)

type options struct {
	dataDirectory             string
	diskDuration, cpuDuration time.Duration
	runCount                  int
}

type measurement struct {
	name    string
	measure func() (sample, error)
}

func listMeasurements(ctx context.Context, o options) []measurement {
	return []measurement{
		{directSmall, func() (sample, error) {
			return measureDisk(ctx, o.diskDuration, o.dataDirectory, syscall.O_DIRECT, 1<<20)
		}},
		{directLarge, func() (sample, error) {
			return measureDisk(ctx, o.diskDuration, o.dataDirectory, syscall.O_DIRECT, 8<<20)
		}},
		{bufferedSmall, func() (sample, error) { return measureDisk(ctx, o.diskDuration, o.dataDirectory, 0, 1<<20) }},
		{plainChunk, func() (sample, error) { return measureNetwork(ctx, o.cpuDuration, false, chunkBytes) }},
		{plainBatch, func() (sample, error) { return measureNetwork(ctx, o.cpuDuration, false, peerBatchBytes) }},
		{tlsChunk, func() (sample, error) { return measureNetwork(ctx, o.cpuDuration, true, chunkBytes) }},
		{tlsBatch, func() (sample, error) { return measureNetwork(ctx, o.cpuDuration, true, peerBatchBytes) }},
		{checksumChunk, func() (sample, error) { return measureChecksum(ctx, o.cpuDuration) }},
	}
}

func main() {
	var o options
	flag.StringVar(&o.dataDirectory, "data-directory", "/var/tmp", "a directory on the disk to measure")
	flag.DurationVar(&o.diskDuration, "disk-duration", 8*time.Second, "duration of each disk measurement")
	flag.DurationVar(&o.cpuDuration, "cpu-duration", time.Second, "duration of each other measurement")
	flag.IntVar(&o.runCount, "runs", 3, "number of runs")
	flag.Parse()
	err := measureRoofline(os.Stdout, o)
	if err != nil {
		log.Fatal(err)
	}
}

func measureRoofline(output io.Writer, o options) (err error) {
	if o.runCount <= 0 || o.diskDuration <= 0 || o.cpuDuration <= 0 {
		return fmt.Errorf("-runs=%d, -disk-duration=%s, -cpu-duration=%s: expected positive values", o.runCount, o.diskDuration, o.cpuDuration)
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	measurements := listMeasurements(ctx, o)
	runs := make([]run, o.runCount)
	for index := range runs {
		log.Printf("run %d of %d", index+1, o.runCount)
		runs[index] = run{}
		for _, m := range measurements {
			runs[index][m.name], err = m.measure()
			if err != nil {
				return fmt.Errorf("measure %q: %w", m.name, err)
			}
		}
	}
	return printReport(output, measurements, runs)
}
