package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "baton version", describeVersion())
		},
	}
}

// describeVersion returns the release, the platform, and the module version, which the Go toolchain
// derives from the git tag or commit.
func describeVersion() string {
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("0.%d %s %s/%s build=%s", topology.CurrentRelease, build.GoVersion, runtime.GOOS, runtime.GOARCH, build.Main.Version)
}
