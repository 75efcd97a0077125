package spool

import (
	"encoding/binary"
	"os"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// encodeAcked returns the content of the file acked: the position, the CRC of the manifest that it
// amends, and the CRC-32C of both, all big-endian.
func encodeAcked(acked Position, manifestCRC uint32) []byte {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(acked)), manifestCRC)
	return binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded))
}

// applyAckedFile returns the session of manifest with the acks that followed it. A file that is
// missing, corrupt or written for another manifest adds none.
func (s *Spool) applyAckedFile(manifest manifestContent) Session {
	session := manifest.Session
	content, _ := s.files.readFile(s.getPath(AckedFileName))
	var acked Position
	_, err := binary.Decode(content, binary.BigEndian, &acked)
	if err == nil && slices.Equal(content, encodeAcked(acked, manifest.CRC)) && acked > session.AckedPosition {
		session.AckedOffset, session.AckedPosition = session.AckedOffset+(acked-session.AckedPosition), acked
	}
	return session
}

// WriteAckedFile holds the mutex during no I/O. Only one goroutine may call it, and not during Close.
func (s *Spool) WriteAckedFile() (err error) {
	if s.ackedFile == nil {
		s.ackedFile, err = s.files.Open(s.getPath(AckedFileName), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	content := encodeAcked(s.session.AckedPosition, s.manifestCRC)
	s.mutex.Unlock()
	return s.files.Write(s.ackedFile, content, 0)
}

// SyncAckedFile requires a successful WriteAckedFile in the same goroutine.
func (s *Spool) SyncAckedFile() error { return s.files.Sync(s.ackedFile) }
