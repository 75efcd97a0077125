package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/testkit/bench"
	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/bench/report"
)

const benchProgressInterval = 2 * time.Second

func newBenchCommand() *cobra.Command {
	var common benchFlags
	var options bench.LocalOptions
	var reportPath string
	var isOneLine bool
	command := &cobra.Command{
		Use:   "bench --workload FILE [--report FILE]",
		Short: "Run a workload with faults on a temporary local cluster, and check every promise",
		Long: `Runs one process per node, with data under $TMPDIR or else /var/tmp, and deletes it afterwards.
Exits with 0 only if the run is valid, with no violation, missing sample or unexpected exit.
docs/workloads.md describes the workload file and the report.`,
		Example: `  baton bench --workload workloads/cellular-churn.yaml --report report.json
  baton bench --workload workloads/cpu.yaml --node-config 'commit_interval: 10ms' --profile-directory profiles`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Options, err = common.getOptions(command, reportPath)
			if err != nil {
				return err
			}
			result, err := bench.RunLocal(command.Context(), options)
			if err != nil {
				return err
			}
			if isOneLine {
				return writeReport(command, result, result.PrintLine, reportPath)
			}
			return writeReport(command, result, result.PrintSummary, reportPath)
		},
	}
	common.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&reportPath, "report", "", "write the JSON report to this `file`")
	flags.BoolVar(&isOneLine, "one-line", false, "print the main figures on one line, in place of the summary")
	flags.StringVar(&options.NodeExecutable, "node-executable", "", "run the nodes from this `file`, such as the baton of another commit")
	flags.BoolVar(&options.ClientTLS, "client-tls", false, "use TLS for clients too, not only between nodes")
	flags.BoolVar(&options.HasPackets, "packets", false, "run TCP and TLS over emulated packet links; needs Linux and root")
	flags.BoolVar(&options.HasWebhooks, "webhooks", false, "receive the events of broadcasts, and print their delay")
	flags.StringVar(&options.NodeConfig, "node-config", "", "`YAML` whose keys replace those of each node's configuration")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "keep each node's log in this `directory`")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write profiles of the nodes and load workers to this `directory`")
	command.AddCommand(newBenchPrepareCommand(), newBenchRemoteCommand(), newBenchMergeCommand(), newBenchWorkerCommand())
	return command
}

func newBenchRemoteCommand() *cobra.Command {
	var common benchFlags
	var cluster clientFlags
	var options bench.RemoteOptions
	var startSeconds int64
	var samplesPath string
	command := &cobra.Command{
		Use:   "remote --workload FILE --start-time SECONDS --samples FILE",
		Short: "Run one machine's shard of a workload against a running cluster",
		Long: `The cluster's nodes must have the names of the workload's. All machines need the same workload
and start time, and synchronized clocks. Faults that act on nodes are not applied: apply them at
their times by other means. 'baton bench merge' makes the report and decides whether the run passed.`,
		Example: `  baton bench remote --server https://ams1.example.com:7443 --token-file token --ca-file ca.crt \
    --workload storm.yaml --start-time 1800000000 --shard-index 0 --shard-count 4 --samples 0.samples`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Options, err = common.getOptions(command, samplesPath)
			if err != nil {
				return err
			}
			options.Cluster, err = cluster.getConfig()
			if err != nil {
				return err
			}
			options.Start, options.CAFile = time.Unix(startSeconds, 0), cmp.Or(cluster.caFile, os.Getenv("BATON_CA_FILE"))
			measurements, err := bench.RunRemote(command.Context(), options)
			if err != nil {
				return err
			}
			return report.WriteShardFile(samplesPath, options.WorkloadText, options.Start, measurements)
		},
	}
	common.registerFlags(command)
	cluster.registerFlags(command)
	flags := command.Flags()
	flags.Int64Var(&startSeconds, "start-time", 0, "start of the run in Unix `seconds`")
	flags.StringVar(&samplesPath, "samples", "", "write the raw samples to this `file`")
	flags.IntVar(&options.ShardIndex, "shard-index", 0, "this machine's `index`, from 0")
	flags.IntVar(&options.ShardCount, "shard-count", 1, "`number` of machines, or with --home, of machines in that home")
	flags.StringVar((*string)(&options.Home), "home", "", "`site` or region that this machine is in: run only its streams, and do not inject rtt_ms")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("start-time"), command.MarkFlagRequired("samples")))
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use:     "merge [--report FILE] SAMPLES_FILE...",
		Short:   "Make one report from the samples of 'baton bench remote'",
		Example: "  baton bench merge --report report.json *.samples",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := report.MergeShardFiles(paths)
			if err != nil {
				return err
			}
			return writeReport(command, result, result.PrintSummary, reportPath)
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to this `file`")
	return command
}

func newBenchWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "worker",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.ServeWorker(command.Context(), os.Stdin, os.Stdout)
		},
	}
}

// benchFlags are the flags that local and remote runs share.
type benchFlags struct {
	workloadPath string
}

func (f *benchFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.workloadPath, "workload", "", "workload `file`")
	cobra.CheckErr(command.MarkFlagRequired("workload"))
}

// getOptions also checks that outputPath, unless empty, is writable, so that no result is lost.
func (f *benchFlags) getOptions(command *cobra.Command, outputPath string) (bench.Options, error) {
	text, err := os.ReadFile(f.workloadPath)
	if err == nil && outputPath != "" {
		err = checkWritable(outputPath)
	}
	return bench.Options{
		WorkloadText:     text,
		OnStage:          func(description string) { command.PrintErrln(description) },
		ProgressInterval: benchProgressInterval,
		OnProgress: func(elapsed time.Duration, p *load.Progress) {
			command.PrintErrf("%5.0f s  %d broadcasting, %s acked, %s unacked, %d reconnects, %d audited\n", elapsed.Seconds(), p.ActiveCount,
				humanize.Bytes(p.AckedBytes), humanize.Bytes(p.GeneratedBytes-p.AckedBytes), p.ReconnectCount, p.AuditedCount)
		},
	}, err
}

// checkWritable leaves an existing file unchanged, and creates none.
func checkWritable(path string) error {
	_, err := os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) {
		defer os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	return file.Close()
}

// writeReport returns an error unless the run passed.
func writeReport(command *cobra.Command, result *report.Report, printSummary func(io.Writer), path string) (err error) {
	command.PrintErrln()
	printSummary(command.OutOrStdout())
	if path != "" {
		err = result.WriteFile(path)
	}
	return errors.Join(err, result.GetFailure())
}
