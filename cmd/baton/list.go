package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

func newListCommand() *cobra.Command {
	var flags clientFlags
	var filter client.BroadcastFilter
	var isJSON bool
	command := &cobra.Command{
		Use:   "list [STREAM]",
		Short: "List broadcasts",
		Long: `List the broadcasts that the token may read, earliest first.

With --from or --to, list those that were in progress at any time in that period. A time is
2027-01-08T14:00:00Z, a local date such as 2027-01-08, or a duration before now such as 90m.`,
		Example: `  baton list news
  baton list --from 24h
  baton list --from 2027-01-07 --to 2027-01-08 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := flags.getConfig()
			if len(arguments) == 1 {
				filter.Stream, err = arguments[0], errors.Join(err, protocol.ValidateStreamName(arguments[0]))
			}
			if err != nil {
				return err
			}
			list := protocol.BroadcastList{Broadcasts: []protocol.Broadcast{}}
			for broadcast, err := range client.ListBroadcasts(command.Context(), config, filter) {
				if err != nil {
					return err
				}
				list.Broadcasts = append(list.Broadcasts, broadcast)
			}
			return printStatus(command.OutOrStdout(), list, isJSON, printBroadcastTable)
		},
	}
	flags.registerFlags(command)
	command.Flags().Func("from", "omit broadcasts that ended before this `time`", newTimeParser(&filter.From))
	command.Flags().Func("to", "omit broadcasts that started at or after this `time`", newTimeParser(&filter.To))
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, as the HTTP API returns it, with all pages in one")
	return command
}

func newTimeParser(target *time.Time) func(string) error {
	return func(text string) (err error) {
		age, parseErr := time.ParseDuration(text)
		if parseErr == nil {
			*target = time.Now().Add(-age.Abs())
			return nil
		}
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			*target, err = time.ParseInLocation(layout, text, time.Local)
			if err == nil {
				*target = protocol.MarkTimeAsSet(*target)
				return nil
			}
		}
		return errors.New("expected a time such as 2027-01-08T14:00:00Z, a date such as 2027-01-08, or a duration such as 90m")
	}
}

func printBroadcastTable(table io.Writer, list protocol.BroadcastList) {
	fmt.Fprintln(table, "ID\tSTREAM\tSTARTED\tDURATION\tSIZE\tSTART OFFSET\tEND OFFSET")
	for _, broadcast := range list.Broadcasts {
		duration, size, endOffset := "in progress", "-", "-"
		if broadcast.EndedAt != nil && broadcast.EndOffset != nil {
			duration = broadcast.EndedAt.Sub(broadcast.StartedAt).Round(time.Second).String()
			size, endOffset = humanize.Bytes(uint64(*broadcast.EndOffset-broadcast.StartOffset)), fmt.Sprint(*broadcast.EndOffset)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n",
			broadcast.ID, broadcast.Stream, broadcast.StartedAt.Local().Format(time.RFC3339), duration, size, broadcast.StartOffset, endOffset)
	}
}
