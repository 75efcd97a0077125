package main

import (
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
)

func newDeleteCommand() *cobra.Command {
	return bindStreamAction(client.DeleteStream, &cobra.Command{
		Use:     "delete STREAM",
		Short:   "End a stream and permanently delete its bytes, from the archive too",
		Example: "  baton delete news",
	})
}
