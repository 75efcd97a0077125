package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
)

func newSpoolCommand() *cobra.Command {
	command := &cobra.Command{Use: "spool", Short: "Recover the bytes in a publisher's spool directory"}
	command.AddCommand(&cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Move the unacked bytes to files, and abandon the session",
		Long: `Move the unacked bytes of a spool directory to DIRECTORY/unacked-OFFSET-*.bin, one file for
each intact range, and print the paths in order. This needs no node and no token. The next
baton publish starts a new session. The exit status is 1 if bytes are corrupt or missing.`,
		Example: `  baton spool export /tmp/baton-spool`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			export, err := client.ExportSpool(arguments[0])
			for _, path := range export.Paths {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			if err != nil {
				return err
			}
			if export.LostBytes > 0 {
				return fmt.Errorf("%w: %v", client.ErrSpoolDamaged, export)
			}
			fmt.Fprintln(command.ErrOrStderr(), export)
			return nil
		},
	})
	return command
}
