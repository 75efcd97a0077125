package client

import (
	"fmt"
	"strings"

	"github.com/covey-live/baton/client/internal/spool"
)

// SpoolExport describes the unacked bytes that were moved out of a spool. A prefix of them may be
// committed, because an ack can be lost.
type SpoolExport struct {
	// Paths has one file per contiguous range of intact payload, in order. The name is
	// unacked-OFFSET-*.bin with the range's stream offset. If the session had no offset yet, or its
	// state is lost, OFFSET counts from the first byte written to the spool.
	Paths []string
	Bytes int64
	// LostBytes counts the payload of chunks that are corrupt or missing.
	LostBytes int64
	// DamagedPaths are the spool files that held or preceded those chunks, renamed and unchanged.
	DamagedPaths []string
}

func (e SpoolExport) String() string {
	var parts []string
	if e.Bytes > 0 {
		parts = append(parts, fmt.Sprintf("moved %d unacked bytes from the spool to %s; a prefix of them may be committed", e.Bytes, strings.Join(e.Paths, ", ")))
	} else {
		parts = append(parts, "the spool has no intact unacked bytes")
	}
	if e.LostBytes > 0 {
		parts = append(parts, fmt.Sprintf("%d bytes are corrupt or missing", e.LostBytes))
	}
	if len(e.DamagedPaths) > 0 {
		parts = append(parts, "kept "+strings.Join(e.DamagedPaths, ", "))
	}
	return strings.Join(parts, "; ")
}

// ExportSpool abandons the session in a spool directory, and moves its unacked bytes to files in
// that directory. It needs no node and skips damaged chunks. The next Publisher starts a new session.
func ExportSpool(directory string) (SpoolExport, error) {
	export, err := spool.ExportDirectory(directory)
	return SpoolExport(export), err
}
