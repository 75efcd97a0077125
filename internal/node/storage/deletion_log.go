package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// The deletion log keeps a scan from indexing the records that are deleted but not yet erased. Each of its
// files is a sequence of frames that start at multiples of blockBytes. A frame has a CRC-32C of the rest (4 bytes)
// and the length of its entries (4). An entry has the end of the deletion (12), the segment ID (16), the length
// of the stream name (1) and that name. A damaged frame is skipped.
const (
	deletionLogSuffix = ".deletions"
	frameHeaderBytes  = 8
	entryNameIndex    = locationBytes + 16 + 1
	// deletionLogInterval is the time for which one file receives frames.
	deletionLogInterval = time.Minute
	// maxDeletionLogAge bounds the log while a file cannot be erased.
	maxDeletionLogAge = time.Hour
)

// deletionEnds has, for each deleted segment, the location below which its records are deleted.
type deletionEnds map[record.SegmentKey]location

func (e deletionEnds) isDeleted(header recordHeader) bool {
	return header.location.isBefore(e[header.key])
}

// deletionLog is owned by start-up, and then by the reclaimer.
type deletionLog struct {
	directory *chunkDirectory
	files     []deletionLogFile // oldest first
}

type deletionLogFile struct {
	name                 string
	length               int64
	createdAt, writtenAt time.Time
}

func openDeletionLog(directory *chunkDirectory) (*deletionLog, error) {
	log := &deletionLog{directory: directory}
	names, err := directory.files.List(directory.path)
	for _, name := range names {
		if strings.HasSuffix(name, deletionLogSuffix) {
			log.files = append(log.files, deletionLogFile{name: name, writtenAt: time.Now()})
		}
	}
	return log, err
}

func (l *deletionLog) getPath(file deletionLogFile) string {
	return l.directory.files.PathJoin(l.directory.path, file.name)
}

func (l *deletionLog) appendFrame(ends deletionEnds) error {
	frame := make([]byte, frameHeaderBytes)
	for key, end := range ends {
		frame = append(append(appendSegmentID(appendLocation(frame, end), key.ID), byte(len(key.Stream))), key.Stream...)
	}
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)-frameHeaderBytes))
	binary.BigEndian.PutUint32(frame, protocol.ComputeCRC(frame[4:]))
	d, file := l.directory, l.selectFile()
	file.writtenAt = time.Now()
	return d.modifyFile(l.getPath(*file), d.classifyError, func(handle writableFile) error {
		count, err := handle.WriteAt(frame, file.length)
		d.writtenBytes.Add(float64(count))
		err = cmp.Or(d.classifyError(err), d.runSync(handle.SyncData))
		if err == nil && file.length == 0 {
			err = d.syncDirectory(d.path)
		}
		if err == nil {
			file.length += roundUpToBlock(int64(len(frame)))
		}
		return err
	})
}

func (l *deletionLog) selectFile() *deletionLogFile {
	if len(l.files) == 0 || time.Since(l.files[len(l.files)-1].createdAt) >= deletionLogInterval {
		file := deletionLogFile{createdAt: time.Now()}
		for number := 0; file.name == "" || slices.ContainsFunc(l.files, func(other deletionLogFile) bool { return other.name == file.name }); number++ {
			file.name = fmt.Sprint(number, deletionLogSuffix)
		}
		l.files = append(l.files, file)
	}
	return &l.files[len(l.files)-1]
}

// removeFilesBefore removes the files that have no deletion of oldestNeeded or later.
func (l *deletionLog) removeFilesBefore(oldestNeeded time.Time) {
	l.files = slices.DeleteFunc(l.files, func(file deletionLogFile) bool {
		isNeeded := !file.writtenAt.Before(oldestNeeded) && time.Since(file.writtenAt) < maxDeletionLogAge
		return !isNeeded && ignoreError(l.directory.files.Remove(l.getPath(file)), fs.ErrNotExist) == nil
	})
}

// readEnds skips what is unreadable. The sweep of the repair service deletes those segments again.
func (l *deletionLog) readEnds() deletionEnds {
	ends := deletionEnds{}
	for _, file := range l.files {
		data, err := l.readFile(file)
		if err != nil {
			l.directory.Logger.Warn("cannot read a deletion log", "path", l.getPath(file), "error", err)
		}
		for position := 0; position+frameHeaderBytes <= len(data); position += blockBytes {
			frame := data[position:]
			end := frameHeaderBytes + int64(binary.BigEndian.Uint32(frame[4:]))
			if end <= int64(len(frame)) && binary.BigEndian.Uint32(frame) == protocol.ComputeCRC(frame[4:end]) {
				ends.addEntries(frame[frameHeaderBytes:end])
			}
		}
	}
	return ends
}

func (l *deletionLog) readFile(file deletionLogFile) ([]byte, error) {
	handle, err := l.directory.files.Open(l.getPath(file))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(handle)
	return data, errors.Join(err, handle.Close())
}

func (e deletionEnds) addEntries(data []byte) {
	for len(data) >= entryNameIndex && len(data) >= entryNameIndex+int(data[entryNameIndex-1]) {
		nameEnd := entryNameIndex + int(data[entryNameIndex-1])
		key := record.SegmentKey{Stream: string(data[entryNameIndex:nameEnd]), ID: decodeSegmentID(data[locationBytes:])}
		if end := decodeLocation(data); e[key].isBefore(end) {
			e[key] = end
		}
		data = data[nameEnd:]
	}
}
