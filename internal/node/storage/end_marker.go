package storage

import (
	"fmt"
	"strings"
)

// An end marker is an empty file beside the chunk files. Its name has the ID of a closed file and the end of
// that file's last record. It exists while only the unflushed index knows that end, and lets a start after a
// crash tell a complete file from a truncated one. Without it, that start reports a possible loss.
const (
	endMarkerFormat = "%016x-%d" + endMarkerSuffix
	endMarkerSuffix = ".end"
)

// closedFile is a chunk file whose end becomes durable in the index when flushed is closed.
type closedFile struct {
	end     location
	flushed <-chan struct{}
}

// createEndMarker must precede the creation of the next chunk file, whose directory sync makes the marker durable.
func (d *chunkDirectory) createEndMarker(closed closedFile) {
	path := d.files.PathJoin(d.path, fmt.Sprintf(endMarkerFormat, uint64(closed.end.file), closed.end.position))
	marker, err := d.files.OpenWritable(path, false)
	if err != nil {
		return // Appends do not depend on it.
	}
	_ = marker.Close()
	d.tasks.start(func() {
		select {
		case <-closed.flushed:
			_ = d.files.Remove(path) // The next start removes one that remains.
		case <-d.tasks.stopped:
		}
	})
}

// listEndMarkers returns the names of the markers, and the end of each file that has one.
func (d *chunkDirectory) listEndMarkers() (markerNames []string, ends map[fileID]int64, err error) {
	names, err := d.files.List(d.path)
	ends = map[fileID]int64{}
	for _, name := range names {
		var end location
		_, err := fmt.Sscanf(name, endMarkerFormat, &end.file, &end.position)
		if err == nil && strings.HasSuffix(name, endMarkerSuffix) {
			markerNames, ends[end.file] = append(markerNames, name), max(ends[end.file], end.position)
		}
	}
	return markerNames, ends, err
}

func (d *chunkDirectory) removeEndMarkers(markerNames []string) {
	for _, name := range markerNames {
		_ = d.files.Remove(d.files.PathJoin(d.path, name)) // The next start tries again.
	}
}
