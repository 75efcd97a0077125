package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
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

// describeVersion returns the module version, which the Go toolchain derives from the git tag or
// commit, and the platform.
func describeVersion() string {
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("%s %s %s/%s", build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
}
