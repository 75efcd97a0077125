package client

import (
	"encoding/binary"
	"os"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// encodeAcked returns the content of the file acked: the position, the CRC of the manifest that it
// amends, and the CRC-32C of both, all big-endian.
func encodeAcked(acked position, manifestCRC uint32) []byte {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(acked)), manifestCRC)
	return binary.BigEndian.AppendUint32(encoded, protocol.ComputeCRC(encoded))
}

// applyAckedFile returns the session of manifest with the acks that followed it. A file that is
// missing, corrupt or written for another manifest adds none.
func (s *spool) applyAckedFile(manifest spoolManifest) sessionState {
	session := manifest.sessionState
	content, _ := s.files.readFile(s.getPath(ackedFileName))
	var acked position
	if _, err := binary.Decode(content, binary.BigEndian, &acked); err == nil && slices.Equal(content, encodeAcked(acked, manifest.CRC)) && acked > session.AckedPosition {
		session.AckedOffset, session.AckedPosition = session.AckedOffset+(acked-session.AckedPosition), acked
	}
	return session
}

// writeAckedFile holds the mutex during no I/O. Only one goroutine may call it, and not during close.
func (s *spool) writeAckedFile() (err error) {
	if s.ackedFile == nil {
		if s.ackedFile, err = s.files.open(s.getPath(ackedFileName), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	content := encodeAcked(s.session.AckedPosition, s.manifestCRC)
	s.mutex.Unlock()
	return s.files.write(s.ackedFile, content, 0)
}
