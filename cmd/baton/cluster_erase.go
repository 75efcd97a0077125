package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/node/api"
)

func newCanEraseCommand(flags *clientFlags) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "can-erase TARGET...",
		Short: "Check whether the disks of stopped nodes may be erased",
		Long: `Exit with 0 if no sealed segment, open segment or lease register depends on the disks of the
targets. Otherwise print the reasons and exit with 1. Stop the targets first. Nothing is changed.`,
		Example: "  baton cluster can-erase ams/2 --wait 5m",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, targets []string) error {
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			names := strings.Join(targets, ",")
			result, err := pollEraseCheck(command.Context(), config, names, time.Now().Add(timeout))
			if err != nil {
				return err
			}
			if !result.CanErase {
				return fmt.Errorf("do not erase %s:\n  %s", names, strings.Join(result.Reasons, "\n  "))
			}
			fmt.Fprintf(command.OutOrStdout(), "%s may be erased.\n", names)
			return nil
		},
	}
	command.Flags().DurationVar(&timeout, "wait", 0, "repeat the check for up to this `duration` until it passes")
	return command
}

// pollEraseCheck returns the first check that passes, or the first one after deadline.
func pollEraseCheck(ctx context.Context, config client.Config, targets string, deadline time.Time) (api.EraseCheck, error) {
	for {
		var result api.EraseCheck
		err := client.Call(ctx, config, http.MethodGet, api.EraseCheckPath+"?targets="+url.QueryEscape(targets), nil, &result)
		if err != nil || result.CanErase || !time.Now().Before(deadline) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, nil
		case <-time.After(progressPollInterval):
		}
	}
}
