package bench

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	// mutableTailBytes is how far before the end of a file a node may still write: it appends to
	// files that it extends ahead by up to 16 MiB, with several 8 MiB writes in flight.
	mutableTailBytes = 48 << 20
	// modificationMargin covers coarse timestamps, and writes that end long after they set one.
	modificationMargin = 2 * time.Second
)

// snapshot copies a directory of append-only files incrementally. The copy is exact after a pass
// during which the source does not change.
type snapshot struct {
	source, destination string
	// sizes has the files of the previous pass, which began at passTime.
	sizes    map[string]int64
	passTime time.Time
}

func (s *snapshot) copyChanges() error {
	previousSizes, unchangedBefore := s.sizes, s.passTime.Add(-modificationMargin)
	s.sizes, s.passTime = map[string]int64{}, time.Now()
	err := filepath.Walk(s.source, func(path string, info fs.FileInfo, err error) error {
		destination := s.destination + path[len(s.source):]
		previousSize, isCopied := previousSizes[destination]
		switch {
		case err != nil:
		case info.IsDir():
			return os.MkdirAll(destination, 0o700)
		case !isCopied || info.ModTime().After(unchangedBefore):
			err = copyFileTail(path, destination, max(0, min(previousSize, info.Size())-mutableTailBytes))
		}
		if err == nil {
			s.sizes[destination] = info.Size()
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	for destination := range previousSizes {
		if _, exists := s.sizes[destination]; !exists {
			err = errors.Join(err, os.Remove(destination))
		}
	}
	// A source that does not exist has an empty copy.
	return errors.Join(err, os.MkdirAll(s.destination, 0o700))
}

// copyFileTail replaces the bytes of destinationPath from position on with those of sourcePath.
func copyFileTail(sourcePath, destinationPath string, position int64) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, sourceErr := source.Seek(position, io.SeekStart)
	_, destinationErr := destination.Seek(position, io.SeekStart)
	copiedBytes, copyErr := io.Copy(destination, source)
	return errors.Join(sourceErr, destinationErr, copyErr, destination.Truncate(position+copiedBytes), destination.Close())
}
