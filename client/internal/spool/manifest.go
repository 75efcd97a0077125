package spool

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/covey-live/baton/protocol"
)

const (
	// Version 3 added fields to the manifest, and version 4 the time to each record.
	currentVersion = 4
	// manifestBytes is one block of most filesystems, and several times a usual manifest.
	manifestBytes = 4096
)

// manifestContent is stored as JSON, padded with spaces to at least manifestBytes.
type manifestContent struct {
	Version int    `json:"version"`
	Stream  string `json:"stream"`
	Session
	// CRC is absent in version 1.
	CRC uint32 `json:"crc"`
}

// findVersion returns the version that the CRC implies, or 0 if there is none.
func (m manifestContent) findVersion() int {
	minVersion := 2
	if m.HasUnspooledChunks || m.EndPosition != 0 || m.Input != (InputRecord{}) {
		minVersion = 3
	}
	for version := currentVersion; version >= minVersion; version-- {
		if m.CRC == m.computeCRC(version) {
			return version
		}
	}
	return 0
}

func (m manifestContent) computeCRC(version int) uint32 {
	fields := []any{version, m.Stream, m.ResumeToken, m.Attempt, m.HasResumed, uint64(m.AckedOffset), uint64(m.AckedPosition)}
	if version >= 3 {
		fields = append(fields, m.HasUnspooledChunks, uint64(m.EndPosition), uint64(m.Input.Start), m.Input.ByteCount, m.Input.SHA256, m.Input.HasGap)
	}
	return protocol.ComputeCRC(fmt.Appendln(nil, fields...))
}

// readManifest returns an error that wraps ErrDamaged if the file is missing, or corrupt like its backup.
func (s *Spool) readManifest() (manifestContent, error) {
	manifest, err := s.readManifestFile(ManifestFileName)
	if errors.Is(err, ErrDamaged) && !errors.Is(err, os.ErrNotExist) {
		backup, err := s.readManifestFile(BackupFileName)
		if err == nil {
			return backup, nil
		}
	}
	return manifest, err
}

func (s *Spool) readManifestFile(name string) (manifest manifestContent, err error) {
	content, err := s.readRequiredFile(s.getPath(name))
	if err != nil {
		return manifest, err
	}
	err = json.Unmarshal(content, &manifest)
	switch {
	case err != nil:
		return manifest, fmt.Errorf("%w: decode %s: %w", ErrDamaged, name, err)
	case manifest.findVersion() != 0:
		manifest.Version = manifest.findVersion()
		return manifest, nil
	case manifest.Version == 1:
		return manifest, nil
	case manifest.Version > currentVersion:
		return manifest, fmt.Errorf("%s has version %d, expected 1 to %d", name, manifest.Version, currentVersion)
	default:
		return manifest, fmt.Errorf("%w: %s does not match its CRC", ErrDamaged, name)
	}
}

// updateManifest succeeds if no later process can resume from an older state. If it cannot write the
// manifest, as on a full copy-on-write filesystem, it removes it and sets writeError. It requires the mutex.
func (s *Spool) updateManifest() error {
	err := s.writeManifest()
	if err == nil || isFileLocked(err) {
		return err
	} else if s.isUpload {
		return fmt.Errorf("record the upload, so that a repetition does not store it twice: %w", err)
	}
	s.writeError = fmt.Errorf("save the session in spool directory %q: %w", s.directory, err)
	err = s.removeManifest()
	if err != nil {
		return errors.Join(s.writeError, err)
	}
	return nil
}

func (s *Spool) removeManifest() error {
	s.hasManifest = false
	return cmp.Or(s.files.removeIfPresent(s.getPath(ManifestFileName)), s.files.syncDirectory(s.directory))
}

func (s *Spool) writeManifest() error {
	manifest := manifestContent{Stream: s.stream, Session: s.session}
	manifest.Version, manifest.CRC = currentVersion, manifest.computeCRC(currentVersion)
	s.manifestCRC = manifest.CRC
	content, err := json.Marshal(manifest)
	if err == nil && !s.hasManifest { // A manifest above version 1 implies a watermark.
		err = errors.Join(s.saveWatermark(s.synced), s.files.syncDirectory(s.directory))
	}
	if err != nil {
		return err
	}
	content = fmt.Appendf(content, "%*s", max(manifestBytes-len(content), 0), "\n")
	err = s.files.overwriteFile(s.getPath(BackupFileName), content)
	if isFileLocked(err) || err != nil && s.isUpload {
		return err
	} else if err != nil { // A full disk may lack room for a new backup, and an old one must not be read.
		err := cmp.Or(s.files.removeIfPresent(s.getPath(BackupFileName)), s.files.syncDirectory(s.directory))
		if err != nil {
			return err
		}
	}
	err = s.files.overwriteFile(s.getPath(ManifestFileName), content)
	if err == nil && !s.hasManifest {
		err = s.files.syncDirectory(s.directory)
		s.hasManifest = err == nil
	}
	return err
}

func encodeWatermark(synced Position) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(synced))
	return binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded))
}

// readWatermark returns an error that wraps ErrDamaged if the file is missing or corrupt.
func (s *Spool) readWatermark() (Position, error) {
	content, err := s.readRequiredFile(s.getPath(WatermarkFileName))
	if err != nil {
		return 0, err
	}
	var synced Position
	_, err = binary.Decode(content, binary.BigEndian, &synced)
	if err != nil || !slices.Equal(content, encodeWatermark(synced)) {
		return 0, fmt.Errorf("%w: %s does not match its CRC", ErrDamaged, WatermarkFileName)
	}
	return synced, nil
}

// saveWatermark overwrites part of one sector, and syncs it. The chunks below synced must be synced.
func (s *Spool) saveWatermark(synced Position) error {
	return cmp.Or(s.files.Write(s.watermarkFile, encodeWatermark(synced), 0), s.files.Sync(s.watermarkFile))
}

func (s *Spool) readRequiredFile(path string) ([]byte, error) {
	content, err := s.files.readFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return content, markDamage(err)
}
