package spool

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

// openSpool accepts a session of any stream if stream is empty. If the session cannot resume because
// the manifest or the watermark is damaged, it succeeds and sets MetadataError.
func openSpool(files FileSystem, directory, stream string) (*Spool, error) {
	return OpenForInput(files, directory, stream, nil)
}

// OpenForInput is like openSpool, but restores the session of a finished upload of input, which may be nil.
func OpenForInput(files FileSystem, directory, stream string, input *io.SectionReader) (*Spool, error) {
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	return openWithLockTimeout(files, directory, stream, input, directoryLockTimeout)
}

func openWithLockTimeout(files FileSystem, directory, stream string, input *io.SectionReader, lockTimeout time.Duration) (*Spool, error) {
	lockFile, err := lockDirectory(directory, lockTimeout)
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which only one publisher may use: %w", err)
	}
	s := &Spool{
		files: files, directory: directory, stream: stream, lockFile: lockFile, syncSlot: make(chan struct{}, 1), isUpload: input != nil,
		calendar: newCalendar(clock.NewWriteClock()), readCalendar: time.Now,
	}
	err = s.recoverState(input)
	if err != nil {
		s.CloseFiles()
		return nil, err
	}
	return s, nil
}

func (s *Spool) recoverState(input *io.SectionReader) (err error) {
	s.removePartialExports()
	s.fileStarts, err = listChunkFiles(s.directory)
	if err != nil {
		return err
	}
	err = s.loadMetadata(input)
	if errors.Is(err, ErrDamaged) {
		s.MetadataError = err
	} else if err != nil {
		return err
	}
	if len(s.fileStarts) > 0 {
		s.loadCalendar()
		err := s.recoverLastFile()
		if err != nil {
			return err
		}
	}
	s.synced = s.end
	s.watermarkFile, err = s.files.openFile(s.getPath(WatermarkFileName), os.O_WRONLY|os.O_CREATE)
	if err != nil || s.MetadataError != nil {
		return err
	}
	s.HasGap = s.session.HasUnspooledChunks
	s.closeSessionAtGap()
	return s.SaveSession(s.session)
}

// closeSessionAtGap keeps later chunks out of a session that may have sent others at their offsets.
func (s *Spool) closeSessionAtGap() {
	session := &s.session
	session.HasUnspooledChunks = false
	if !session.HasResumed || !s.HasGap && session.EndPosition == 0 {
		return
	}
	session.Input.HasGap = session.Input.HasGap || s.HasGap && session.Input != (InputRecord{})
	session.EndPosition = cmp.Or(session.EndPosition, s.end)
	if session.AckedPosition == session.EndPosition {
		session.Reset()
	}
}

func listChunkFiles(directory string) (starts []Position, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var start Position
		_, err := fmt.Sscanf(entry.Name(), chunkFileFormat, &start)
		if err == nil && entry.Name() == fmt.Sprintf(chunkFileFormat, start) {
			starts = append(starts, start)
		}
	}
	return starts, err
}

// loadMetadata sets the session, and sets end to the position that is known to have been synced.
func (s *Spool) loadMetadata(input *io.SectionReader) error {
	watermark, watermarkError := s.readWatermark()
	s.end = watermark
	manifest, err := s.readManifest()
	switch {
	case errors.Is(err, os.ErrNotExist) && len(s.fileStarts) == 0 && (watermark == 0 || watermark == s.findFinishedUpload().AckedPosition):
		s.end = 0 // A process that restores a finished upload writes its watermark before its manifest.
		return cmp.Or(s.loadFinishedUpload(input), s.files.syncDirectory(filepath.Dir(filepath.Clean(s.directory))))
	case err != nil:
		return err
	case s.stream != "" && manifest.Stream != "" && manifest.Stream != s.stream:
		return fmt.Errorf("it holds a session of stream %q, not %q", manifest.Stream, s.stream)
	}
	s.stream, s.session = cmp.Or(s.stream, manifest.Stream), s.applyAckedFile(manifest)
	s.end = max(watermark, s.session.AckedPosition)
	if manifest.Version == 1 {
		return nil
	}
	return watermarkError
}

// findFinishedUpload returns the zero value unless the backup records one.
func (s *Spool) findFinishedUpload() manifestContent {
	backup, err := s.readManifestFile(BackupFileName)
	if err != nil || !backup.HasAckedWholeInput() {
		return manifestContent{}
	}
	return backup
}

// loadFinishedUpload restores the session whose backup deleteSession has kept, if input starts with its file.
// No exit status can prove to a caller that the upload failed, so the caller may repeat it.
func (s *Spool) loadFinishedUpload(input *io.SectionReader) error {
	backup := s.findFinishedUpload()
	if input == nil || backup.Stream != s.stream || input.Size() < backup.Input.ByteCount {
		return nil
	}
	digest := sha256.New()
	_, err := io.Copy(digest, io.NewSectionReader(input, 0, backup.Input.ByteCount))
	if err != nil {
		return fmt.Errorf("read the input: %w", err)
	}
	if hex.EncodeToString(digest.Sum(nil)) == backup.Input.SHA256 {
		s.session, s.end = backup.Session, backup.AckedPosition
	}
	return nil
}

// recoverLastFile removes a torn tail, and syncs the rest, which a killed process may not have. It
// leaves a damaged file as it is: ReadChunk reports the damage if the node lacks those bytes.
func (s *Spool) recoverLastFile() error {
	start := s.fileStarts[len(s.fileStarts)-1]
	content, err := s.files.readFile(s.getFilePath(start))
	isUnreadable := errors.Is(markDamage(err), ErrDamaged)
	if err != nil && !isUnreadable {
		return err
	}
	s.end = max(s.end, start)
	for _, record := range scanRecords(content, start) {
		s.end = max(s.end, record.Offset-record.unsyncedBytes)
	}
	validEnd := start
	for index, record := range scanRecords(content, start) {
		if record.Offset > s.end { // It follows a torn record.
			break
		}
		validEnd, s.end, s.writeFileBytes = record.End(), max(s.end, record.End()), index+record.getSize()
	}
	if isUnreadable { // No record proves where the file ends, so it has at least one more byte.
		s.end = max(s.end, validEnd+1)
	}
	if validEnd < s.end {
		return nil
	}
	s.writeFile, err = s.files.openFile(s.getFilePath(start), os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(s.writeFile.Truncate(s.writeFileBytes), s.files.Sync(s.writeFile))
}
