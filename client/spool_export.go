package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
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
	if starts, err := listChunkFiles(directory); err != nil {
		return SpoolExport{}, err
	} else if len(starts) == 0 && !hasFile(directory, lockFileName) && !hasFile(directory, manifestFileName) {
		return SpoolExport{}, fmt.Errorf("%q is not a spool directory", directory)
	}
	s, err := openSpool(osFileSystem, directory, "")
	if err != nil {
		return SpoolExport{}, fmt.Errorf("open spool directory %q: %w", directory, err)
	}
	return s.exportAndClose()
}

func hasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// exportAndClose keeps the session if the export fails.
func (s *spool) exportAndClose() (SpoolExport, error) {
	_, _ = s.syncChunks() // After a failed sync, the records that still pass their CRC are exported.
	exporter := spoolExporter{spool: s, next: s.session.AckedPosition}
	if s.session == (sessionState{}) && s.metadataError != nil && len(s.fileStarts) > 0 {
		exporter.next = s.fileStarts[0] // Earlier files were probably acked.
	}
	if err := exporter.exportFiles(); err != nil {
		s.closeFiles()
		return SpoolExport{}, fmt.Errorf("export spool directory %q: %w", s.directory, err)
	}
	return exporter.result, s.close(true)
}

type spoolExporter struct {
	*spool
	result SpoolExport
	output *os.File
	// next is the position after the last exported byte.
	next          position
	damagedStarts []position
}

func (e *spoolExporter) exportFiles() error {
	unackedBytes := int64(e.end - e.next)
	var err error
	for index := max(e.findFile(e.next), 0); index < len(e.fileStarts) && err == nil; index++ {
		err = e.exportFile(index)
	}
	if err = errors.Join(err, e.closeOutput(), e.files.syncDirectory(e.directory)); err != nil {
		for _, path := range e.result.Paths {
			err = errors.Join(err, e.files.remove(path))
		}
		return err
	}
	e.result.LostBytes = unackedBytes - e.result.Bytes
	_ = e.writeFile.Close() // Windows cannot rename an open file.
	e.closeReadFile()
	for _, start := range e.damagedStarts {
		path := e.getPath(fmt.Sprintf("damaged-%d-%d.records", start, rand.Uint32()))
		if err := e.files.renameFile(e.getFilePath(start), path); err != nil {
			return err
		}
		e.result.DamagedPaths = append(e.result.DamagedPaths, path)
	}
	return e.saveSession(sessionState{AckedPosition: e.end})
}

// exportFile treats a read error as damage: the file is kept, and the later ones are exported.
func (e *spoolExporter) exportFile(index int) error {
	start, end := e.fileStarts[index], e.end
	if index+1 < len(e.fileStarts) {
		end = e.fileStarts[index+1]
	}
	content, err := e.files.readFile(e.getFilePath(start))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	expectedBytes := e.result.Bytes + int64(end-max(start, e.next))
	for _, record := range scanRecords(content, start) {
		if record.Offset >= e.next && record.End() <= end {
			if err := e.exportRecord(record); err != nil {
				return err
			}
		}
	}
	if e.result.Bytes < expectedBytes {
		e.damagedStarts = append(e.damagedStarts, start)
	}
	return nil
}

func (e *spoolExporter) exportRecord(record spoolRecord) (err error) {
	if e.output == nil || record.Offset != e.next {
		if err := e.closeOutput(); err != nil {
			return err
		}
		offset := e.session.AckedOffset + (record.Offset - e.session.AckedPosition)
		if e.output, err = os.CreateTemp(e.directory, fmt.Sprintf("unacked-%d-*.bin", offset)); err != nil {
			return err
		}
		e.result.Paths = append(e.result.Paths, e.output.Name())
	}
	e.next, e.result.Bytes = record.End(), e.result.Bytes+int64(record.Length)
	_, err = e.output.Write(record.Payload)
	return err
}

func (e *spoolExporter) closeOutput() error {
	output := e.output
	if e.output = nil; output == nil {
		return nil
	}
	return errors.Join(e.files.sync(output), output.Close())
}
