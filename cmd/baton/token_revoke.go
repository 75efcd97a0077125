package main

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/node/api"
)

func newTokenRevokeCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "revoke LEAKED_TOKEN",
		Short: "Revoke a token on every node",
		Long: `Revoke a token on every node, and disconnect its publishers and readers.
--token must allow admin on every stream.`,
		Example: `  baton token revoke "$LEAKED_TOKEN"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			var revoked api.Revocation
			err = client.Call(command.Context(), config, http.MethodPost, "/v1/revocations", api.Revocation{Token: strings.TrimSpace(arguments[0])}, &revoked)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Revoked token %s, which was valid until %s.\n", revoked.ID, revoked.ExpiresAt.Format(time.RFC3339))
			return nil
		},
	}
	flags.registerFlags(command)
	return command
}
