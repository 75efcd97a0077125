package lease

import (
	"bytes"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// recordDecoder remembers its last result, because the steps that follow one vote or read decode the
// same record several times. Records are immutable, so callers may share it.
type recordDecoder struct {
	encoded []byte
	decoded record.Record
}

func (d *recordDecoder) decodeRecord(encoded []byte) record.Record {
	if !bytes.Equal(encoded, d.encoded) {
		d.encoded, d.decoded = encoded, decodeValue[record.Record](encoded)
	}
	return d.decoded
}
