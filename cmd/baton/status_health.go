package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/covey-live/baton/protocol"
)

func formatBitrate(bitsPerSecond uint64) string {
	return humanize.SIWithDigits(float64(bitsPerSecond), 1, "bps")
}

func printHealth(table io.Writer, status protocol.StreamStatus) {
	if publisher := status.Publisher; publisher != nil {
		fmt.Fprintf(table, "bitrate\t%s\n", formatBitrate(publisher.BitsPerSecond))
		if publisher.Address != "" {
			fmt.Fprintf(table, "address\t%s\n", publisher.Address)
		}
		if uplink := publisher.Uplink; uplink != nil {
			fmt.Fprintf(table, "backlog\t%.1f s (%s and %.1f s in a report from %.1f s ago)\n", float64(cmp.Or(publisher.BacklogMilliseconds, uplink.BacklogMilliseconds))/1000,
				humanize.Bytes(uplink.BacklogBytes), float64(uplink.BacklogMilliseconds)/1000, float64(publisher.ReportAgeMilliseconds)/1000)
			for _, path := range uplink.Paths {
				fmt.Fprintf(table, "path %q\t%s, round trip %d ms, %s: %d\n", cmp.Or(path.Interface, "default"), formatBitrate(path.BitsPerSecond), path.RoundTripMilliseconds,
					strings.TrimSpace(path.Transport+" connections"), path.ConnectionCount)
			}
		}
	}
	if len(status.Connections) > 0 {
		fmt.Fprint(table, "\nCONNECTED\tDURATION\tNODE\tPROTOCOL\tADDRESS\tEND REASON\n")
	}
	for _, connection := range status.Connections {
		duration := "open"
		if connection.EndReason != "" {
			duration = connection.EndedAt.Sub(connection.StartedAt).Round(100 * time.Millisecond).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", connection.StartedAt.Format(time.RFC3339), duration, connection.Node, connection.Protocol, cmp.Or(connection.Address, "-"), cmp.Or(connection.EndReason, "-"))
	}
}
