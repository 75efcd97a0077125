package connlimit

import (
	"encoding/binary"
	"net"
	"sync/atomic"
)

// recordTracker follows the TLS record boundaries of a connection's input, which tls.Conn does not expose.
type recordTracker struct {
	header                      [5]byte
	headerBytes, remainingBytes int
	hasPartialRecord            atomic.Bool
}

func (r *recordTracker) addInput(data []byte) {
	for len(data) > 0 {
		count := min(r.remainingBytes, len(data))
		r.remainingBytes -= count
		if count == 0 {
			count = copy(r.header[r.headerBytes:], data)
			r.headerBytes += count
			if r.headerBytes == len(r.header) {
				r.headerBytes, r.remainingBytes = 0, int(binary.BigEndian.Uint16(r.header[3:]))
			}
		}
		data = data[count:]
	}
	r.hasPartialRecord.Store(r.headerBytes+r.remainingBytes > 0)
}

// HasPartialRecord reports whether conn, a TLS connection from WrapListener, has read only a part of a record.
func HasPartialRecord(conn net.Conn) bool {
	c, found := findLayer[*connection](conn)
	return found && c.records != nil && c.records.hasPartialRecord.Load()
}
