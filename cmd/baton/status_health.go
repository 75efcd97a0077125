package main

import (
	"cmp"
	"fmt"
	"io"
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
			fmt.Fprintf(table, "backlog\t%s, %.1f s (reported %.1f s ago)\n", humanize.Bytes(uplink.BacklogBytes), float64(uplink.BacklogMilliseconds)/1000, float64(publisher.ReportAgeMilliseconds)/1000)
			for _, path := range uplink.Paths {
				suffix := ""
				if path.IsQUIC {
					suffix = " (QUIC)"
				}
				fmt.Fprintf(table, "path %q\t%s, round trip %d ms, connections: %d%s\n", cmp.Or(path.Interface, "default"), formatBitrate(path.BitsPerSecond), path.RoundTripMilliseconds, path.ConnectionCount, suffix)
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
