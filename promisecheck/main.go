// Command promisecheck records clients of a real cluster under faults, and checks the record against
// the promises of the user documentation. It shares no protocol or checking code with the server.
// See docs/testing.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/covey-live/baton/promisecheck/check"
	"github.com/covey-live/baton/promisecheck/history"
)

type options struct {
	executable, oldExecutable, historyFile  string
	seed                                    uint64
	duration                                time.Duration
	streamCount                             int
	injectsFaults, checksTiming, keepsFiles bool
	isLarge, readsOutputs                   bool
}

func main() {
	var o options
	flag.StringVar(&o.executable, "baton", "", "absolute `path` of the executable to check")
	flag.StringVar(&o.oldExecutable, "upgrade-from", "", "absolute `path` of the previous release's executable, from which to upgrade under load")
	flag.StringVar(&o.historyFile, "history", "", "check this `file` of an earlier run, and start no cluster")
	flag.Uint64Var(&o.seed, "seed", 0, "selects the topology, the faults and the load")
	flag.DurationVar(&o.duration, "duration", 2*time.Minute, "time in which faults start")
	flag.IntVar(&o.streamCount, "streams", 16, "number of concurrent streams")
	flag.BoolVar(&o.isLarge, "large", false, "run 15 nodes, instead of the topology of the seed")
	flag.BoolVar(&o.readsOutputs, "outputs", false, "add two video streams, one live first, and read them as SRT, RTMP, MP4 and Low-Latency HLS")
	flag.BoolVar(&o.injectsFaults, "faults", true, "inject faults")
	flag.BoolVar(&o.checksTiming, "timing", true, "check the limits of 2 s and 3 s")
	flag.BoolVar(&o.keepsFiles, "keep", false, "keep the history and the logs of a run without violations")
	flag.Parse()
	err := runCommand(o)
	if err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		os.Exit(1)
	}
}

func runCommand(o options) error {
	if o.historyFile != "" {
		return checkFile(o.historyFile, o.checksTiming)
	}
	if !filepath.IsAbs(o.executable) || o.oldExecutable != "" && !filepath.IsAbs(o.oldExecutable) {
		return fmt.Errorf("expected absolute paths: -baton=%q, -upgrade-from=%q", o.executable, o.oldExecutable)
	}
	if o.streamCount < 4 || o.streamCount > 400 {
		return fmt.Errorf("-streams is %d, expected 4 to 400", o.streamCount)
	}
	_, err := runAndCheck(o)
	return err
}

// runAndCheck deletes the run's directory unless it fails or o.keepsFiles is set.
func runAndCheck(o options) (directory string, err error) {
	// The restart witness requires tmpfs.
	directory, err = os.MkdirTemp("/dev/shm", fmt.Sprintf("promisecheck-%d-", o.seed))
	if err != nil {
		return "", err
	}
	fmt.Printf("seed %d, files in %s\n", o.seed, directory)
	record, err := recordRun(o, directory)
	if err != nil {
		return directory, err
	}
	historyFile := filepath.Join(directory, "history.json")
	data, err := json.Marshal(record)
	err = errors.Join(err, os.WriteFile(historyFile, data, 0o600))
	if err != nil {
		return directory, err
	}
	err = checkFile(historyFile, o.checksTiming)
	if err != nil || o.keepsFiles {
		return directory, err
	}
	return directory, os.RemoveAll(directory)
}

func checkFile(historyFile string, checksTiming bool) error {
	data, err := os.ReadFile(historyFile)
	if err != nil {
		return err
	}
	var record history.History
	err = json.Unmarshal(data, &record)
	if err != nil {
		return fmt.Errorf("parse %s: %w", historyFile, err)
	}
	report := check.CheckHistory(&record, checksTiming)
	report.Print(os.Stdout)
	if len(report.Violations) > 0 {
		return fmt.Errorf("%s violates %v", historyFile, slices.Sorted(maps.Keys(report.Violations)))
	}
	return nil
}
