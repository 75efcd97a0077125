package lease

import "github.com/covey-live/baton/internal/core/lease/record"

// maxDecodedRecords covers the votes of 100 ms during a storm.
const maxDecodedRecords = 256

// recordDecoder remembers its recent results, because the steps before and after the sync of a vote
// decode the same record several times. Records are immutable, so callers may share them.
type recordDecoder struct {
	// Both map an encoding to its record. recent replaces older when it is full.
	recent, older map[string]record.Record
}

func (d *recordDecoder) decodeRecord(encoded []byte) record.Record {
	decoded, found := d.recent[string(encoded)]
	if !found {
		decoded, found = d.older[string(encoded)]
	}
	if found || len(encoded) == 0 {
		return decoded
	}
	if d.recent == nil || len(d.recent) == maxDecodedRecords/2 {
		d.recent, d.older = map[string]record.Record{}, d.recent
	}
	decoded = decodeValue[record.Record](encoded)
	d.recent[string(encoded)] = decoded
	return decoded
}
