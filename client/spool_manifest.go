package client

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/covey-live/baton/protocol"
)

type spoolManifest struct {
	Version int    `json:"version"`
	Stream  string `json:"stream"`
	sessionState
	// CRC is absent in version 1.
	CRC uint32 `json:"crc"`
}

func (m spoolManifest) computeCRC() uint32 {
	return protocol.ComputeCRC(fmt.Appendln(nil, spoolVersion, m.Stream, m.ResumeToken, m.Attempt, m.HasResumed, uint64(m.AckedOffset), uint64(m.AckedPosition)))
}

// readManifest returns an error that wraps ErrSpoolDamaged if the file is missing or corrupt.
func (s *spool) readManifest() (manifest spoolManifest, err error) {
	content, err := s.readRequiredFile(s.getPath(manifestFileName))
	if err != nil {
		return manifest, err
	}
	switch err := json.Unmarshal(content, &manifest); {
	case err != nil:
		return manifest, fmt.Errorf("%w: decode %s: %w", ErrSpoolDamaged, manifestFileName, err)
	case manifest.CRC == manifest.computeCRC():
		manifest.Version = spoolVersion
		return manifest, nil
	case manifest.Version == 1:
		return manifest, nil
	case manifest.Version > spoolVersion:
		return manifest, fmt.Errorf("%s has version %d, expected 1 to %d", manifestFileName, manifest.Version, spoolVersion)
	default:
		return manifest, fmt.Errorf("%w: %s does not match its CRC", ErrSpoolDamaged, manifestFileName)
	}
}

// writeManifest requires the mutex.
func (s *spool) writeManifest() error {
	path := s.getPath(manifestFileName)
	file, err := s.files.open(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	manifest := spoolManifest{Version: spoolVersion, Stream: s.stream, sessionState: s.session}
	manifest.CRC = manifest.computeCRC()
	if err := errors.Join(json.NewEncoder(file).Encode(manifest), s.files.sync(file), file.Close()); err != nil {
		return err
	}
	if err := s.files.rename(file.Name(), path); err != nil {
		return err
	}
	return s.files.syncDirectory(s.directory)
}

func encodeWatermark(synced position) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(synced))
	return binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded))
}

// readWatermark returns an error that wraps ErrSpoolDamaged if the file is missing or corrupt.
func (s *spool) readWatermark() (position, error) {
	content, err := s.readRequiredFile(s.getPath(watermarkFileName))
	if err != nil {
		return 0, err
	}
	var synced position
	if _, err := binary.Decode(content, binary.BigEndian, &synced); err != nil || !slices.Equal(content, encodeWatermark(synced)) {
		return 0, fmt.Errorf("%w: %s does not match its CRC", ErrSpoolDamaged, watermarkFileName)
	}
	return synced, nil
}

// writeWatermark overwrites part of one sector. It needs no sync: an older value is still a lower bound.
func (s *spool) writeWatermark(synced position) error {
	_, err := s.watermarkFile.WriteAt(encodeWatermark(synced), 0)
	return err
}

func (s *spool) readRequiredFile(path string) ([]byte, error) {
	content, err := s.files.readFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrSpoolDamaged, err)
	}
	return content, err
}
