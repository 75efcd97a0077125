package spool

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// Export has the fields of client.SpoolExport, which documents them.
type Export struct {
	Paths        []string
	Bytes        int64
	LostBytes    int64
	DamagedPaths []string
}

// ExportDirectory opens a spool directory and calls ExportAndClose.
func ExportDirectory(directory string) (Export, error) {
	starts, err := listChunkFiles(directory)
	if err != nil {
		return Export{}, err
	} else if len(starts) == 0 && !hasFile(directory, lockFileName) && !hasFile(directory, ManifestFileName) {
		return Export{}, fmt.Errorf("%q is not a spool directory", directory)
	}
	s, err := openSpool(OSFileSystem, directory, "")
	if err != nil {
		return Export{}, fmt.Errorf("open spool directory %q: %w", directory, err)
	}
	return s.ExportAndClose()
}

func hasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// ExportAndClose keeps the session if the export fails.
func (s *Spool) ExportAndClose() (Export, error) {
	_, _ = s.SyncChunks() // After a failed sync, the records that still pass their CRC are exported.
	exporter := exporter{Spool: s, next: s.session.AckedPosition}
	if s.session == (Session{}) && s.MetadataError != nil && len(s.fileStarts) > 0 {
		exporter.next = s.fileStarts[0] // Earlier files were probably acked.
	}
	err := exporter.exportFiles()
	if err != nil {
		s.CloseFiles()
		return Export{}, fmt.Errorf("export spool directory %q, which keeps its unacked bytes: %w", s.directory, err)
	}
	return exporter.result, s.Close(true)
}

type exporter struct {
	*Spool
	result Export
	output *os.File
	// next is the position after the last exported byte.
	next          Position
	damagedStarts []Position
}

func (e *exporter) exportFiles() error {
	unackedBytes := int64(e.end - e.next)
	var err error
	for index := max(e.findFile(e.next), 0); index < len(e.fileStarts) && err == nil; index++ {
		err = e.exportFile(index)
	}
	err = errors.Join(err, e.closeOutput())
	if err == nil {
		err = e.renameOutputs()
	}
	if err != nil {
		for _, path := range e.result.Paths {
			err = errors.Join(err, e.files.Remove(path))
		}
		return err
	}
	e.result.LostBytes = unackedBytes - e.result.Bytes
	_ = e.writeFile.Close() // Windows cannot rename an open file.
	e.closeReadFile()
	for _, start := range e.damagedStarts {
		path := e.getPath(fmt.Sprintf(damagedPrefix+"%d-%d.records", start, rand.Uint32()))
		err := e.files.renameFile(e.getFilePath(start), path)
		if err != nil {
			return err
		}
		e.result.DamagedPaths = append(e.result.DamagedPaths, path)
	}
	return e.SaveSession(Session{AckedPosition: e.end})
}

// renameOutputs gives the complete files their names, durably.
func (e *exporter) renameOutputs() error {
	for index, partialPath := range e.result.Paths {
		path := strings.TrimSuffix(partialPath, partialSuffix)
		err := e.files.renameFile(partialPath, path)
		if err != nil {
			return err
		}
		e.result.Paths[index] = path
		e.output, err = e.files.openFile(path, os.O_WRONLY) // DeferredSyncs syncs a directory at once only with such a file.
		err = cmp.Or(err, e.closeOutput())
		if err != nil {
			return err
		}
	}
	return e.files.syncDirectory(e.directory)
}

// removePartialExports deletes the files of an interrupted export, whose bytes are all still in the spool.
func (s *Spool) removePartialExports() {
	for _, path := range listExports(s.directory) {
		if strings.HasSuffix(path, partialSuffix) {
			_ = s.files.Remove(path) // The next process tries again.
		}
	}
}

// exportFile treats a read error as damage: the file is kept, and the later ones are exported.
func (e *exporter) exportFile(index int) error {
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
			err := e.exportRecord(record)
			if err != nil {
				return err
			}
		}
	}
	if e.result.Bytes < expectedBytes {
		e.damagedStarts = append(e.damagedStarts, start)
	}
	return nil
}

func (e *exporter) exportRecord(record chunkRecord) (err error) {
	if e.output == nil || record.Offset != e.next {
		closeErr := e.closeOutput()
		if closeErr != nil {
			return closeErr
		}
		offset := e.session.AckedOffset + (record.Offset - e.session.AckedPosition)
		e.output, err = os.CreateTemp(e.directory, fmt.Sprintf(exportPrefix+"%d-*.bin"+partialSuffix, offset))
		if err != nil {
			return err
		}
		e.result.Paths = append(e.result.Paths, e.output.Name())
	}
	e.next, e.result.Bytes = record.End(), e.result.Bytes+int64(record.Length)
	_, err = e.output.Write(record.Payload)
	return err
}

func (e *exporter) closeOutput() error {
	output := e.output
	e.output = nil
	if output == nil {
		return nil
	}
	return errors.Join(e.files.Sync(output), output.Close())
}
