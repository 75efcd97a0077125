// Command compare gives Baton, NATS JetStream and MediaMTX the same job, and prints the results side by side.
//
// Each system runs twice, each time on a new cluster: without a fault to measure CPU time and ack
// latency, and with a killed server to measure resume time. MediaMTX is one server, and has only the
// first run. ../README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const batonSystem, mediaMTXSystem = "baton", "mediamtx"

// syncIntervals has the sync_interval of each JetStream system. The server's default is 2m.
var syncIntervals = map[string]string{"jetstream": "2m", "jetstream-always": "always"}

func main() {
	// JetStream fills an 8 MiB block in 11 s at 6 Mbps. A shorter ramp makes its streams rotate
	// blocks simultaneously, which raises its ack latency.
	j := job{rampDuration: 11 * time.Second}
	flag.IntVar(&j.streamCount, "streams", 75, "number of streams, a multiple of 3")
	flag.IntVar(&j.bitrateKbps, "bitrate-kbps", 6000, "bitrate of each stream")
	flag.DurationVar(&j.duration, "duration", 25*time.Second, "duration of the run without a fault")
	chunkMilliseconds := flag.Int("chunk-interval-ms", 100, "time between the chunks of a stream")
	peers := flag.String("peers", "jetstream,jetstream-always", "systems to compare with Baton; also mediamtx, which needs mediamtx and ffmpeg in $PATH")
	dataDirectory := flag.String("data-directory", "/var/tmp", "parent of the temporary data directory")
	flag.Parse()
	j.chunkInterval = time.Duration(*chunkMilliseconds) * time.Millisecond
	err := compareSystems(j, strings.Split(*peers, ","), *dataDirectory)
	if err != nil {
		log.Fatal(err)
	}
}

func validateFlags(j job, peers []string) error {
	const maxChunkBytes = 1_000_000 // NATS limits a message to 1 MiB, headers included.
	for _, peer := range peers {
		if peer == mediaMTXSystem {
			err := findMediaMTXPrograms()
			if err != nil {
				return fmt.Errorf("-peers has %q: %w", peer, err)
			}
		} else if syncIntervals[peer] == "" {
			return fmt.Errorf("-peers has %q, expected jetstream, jetstream-always or mediamtx", peer)
		}
	}
	switch {
	case j.streamCount <= 0 || j.streamCount%siteCount != 0:
		return fmt.Errorf("-streams=%d, expected a positive multiple of %d", j.streamCount, siteCount)
	case j.chunkInterval <= 0 || j.getChunkBytes() <= 0 || j.getChunkBytes() > maxChunkBytes:
		return fmt.Errorf("-bitrate-kbps=%d and -chunk-interval-ms=%d, expected positive values that give chunks of at most %d bytes",
			j.bitrateKbps, j.chunkInterval.Milliseconds(), maxChunkBytes)
	case j.duration <= j.rampDuration:
		return fmt.Errorf("-duration=%s, expected more than the ramp of %s", j.duration, j.rampDuration)
	}
	return nil
}

func compareSystems(steadyJob job, peers []string, dataDirectory string) error {
	err := validateFlags(steadyJob, peers)
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	directory, err := os.MkdirTemp(dataDirectory, "peerbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	directory, err = filepath.Abs(directory)
	if err != nil {
		return err
	}
	buildErr := buildServers(ctx, directory)
	if buildErr != nil {
		return buildErr
	}
	failoverJob := steadyJob
	failoverJob.killAfter = steadyJob.rampDuration + 2*time.Second
	failoverJob.duration = failoverJob.killAfter + 3*time.Second

	var rows []row
	var failures error
	for _, system := range append([]string{batonSystem}, peers...) {
		r := row{system: system}
		r.steady, err = runJob(ctx, system, directory, steadyJob)
		if err != nil {
			return err
		}
		if system != mediaMTXSystem {
			r.failover, err = runJob(ctx, system, directory, failoverJob)
			if err != nil {
				return err
			}
		}
		rows, failures = append(rows, r), errors.Join(failures, r.steady.failure, r.failover.failure)
	}
	if failures != nil {
		log.Print(failures)
		err = errors.New("a run failed its checks; its output precedes the table")
	}
	return errors.Join(printTable(os.Stdout, steadyJob, rows), err)
}

// buildServers writes the executables baton and nats-server to directory, an absolute path.
func buildServers(ctx context.Context, directory string) error {
	log.Print("building baton and nats-server")
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/covey-live/baton/peerbench").Output()
	if err != nil {
		return fmt.Errorf("the working directory must be in the peerbench module: %w", err)
	}
	moduleDirectory := strings.TrimSpace(string(output))
	buildPackage := func(sourceDirectory, packagePath string) error {
		command := exec.CommandContext(ctx, "go", "build", "-o", directory, packagePath)
		command.Dir, command.Stderr = sourceDirectory, os.Stderr
		return command.Run()
	}
	return errors.Join(buildPackage(filepath.Dir(moduleDirectory), "./cmd/baton"), buildPackage(moduleDirectory, "github.com/nats-io/nats-server/v2"))
}

// runJob runs j with the executables in directory, and deletes the run's data.
func runJob(ctx context.Context, system, directory string, j job) (result, error) {
	log.Printf("running %s: duration=%s, kill=%t", system, j.duration, j.killAfter > 0)
	runDirectory, err := os.MkdirTemp(directory, "run")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(runDirectory)
	switch system {
	case batonSystem:
		return runBaton(ctx, filepath.Join(directory, "baton"), runDirectory, j)
	case mediaMTXSystem:
		return runMediaMTX(ctx, runDirectory, j)
	default:
		return runJetStream(ctx, filepath.Join(directory, "nats-server"), runDirectory, syncIntervals[system], j)
	}
}
