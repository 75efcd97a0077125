package lease

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// register is one acceptor's state of one Paxos register. The zero value is an absent register.
// On disk it is Promised, PromisedTo, Revision.Epoch and Revision.Version as big-endian 64-bit
// integers, followed by Value. The store provides the checksum.
type register struct {
	// Promised is at least Revision.Epoch.
	Promised protocol.Epoch `cbor:"1,keyasint,omitempty"`
	// PromisedTo is the ID of the only Prepare round that may be granted Promised again, or 0.
	PromisedTo uint64          `cbor:"2,keyasint,omitempty"`
	Revision   record.Revision `cbor:"3,keyasint,omitzero"`
	// Value is a record, a descriptor or a ClusterValue in CBOR.
	Value []byte `cbor:"4,keyasint,omitempty"`
}

const registerHeaderBytes = 32

// merge returns the least upper bound of two states. It is commutative, associative and
// idempotent, so state can be copied between acceptors in any order and at any time.
func (r register) merge(other register) register {
	if other.Promised > r.Promised { // L5: merge promises.
		r.Promised, r.PromisedTo = other.Promised, other.PromisedTo
	} else if other.Promised == r.Promised && other.PromisedTo != r.PromisedTo {
		r.PromisedTo = 0
	}
	if other.Revision.IsAfter(r.Revision) { // L5: merge records.
		r.Revision, r.Value = other.Revision, other.Value
	}
	return r
}

// encode returns the disk format, which is nil for an absent register.
func (r register) encode() []byte {
	if r.Promised == 0 && r.Revision == (record.Revision{}) {
		return nil
	}
	data := make([]byte, 0, registerHeaderBytes+len(r.Value))
	for _, field := range [...]uint64{uint64(r.Promised), r.PromisedTo, uint64(r.Revision.Epoch), r.Revision.Version} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	return append(data, r.Value...)
}

func decodeRegister(data []byte) (register, error) {
	if data == nil {
		return register{}, nil
	}
	if len(data) < registerHeaderBytes {
		return register{}, fmt.Errorf("register has %d bytes, expected at least %d", len(data), registerHeaderBytes)
	}
	return register{
		Promised:   protocol.Epoch(binary.BigEndian.Uint64(data)),
		PromisedTo: binary.BigEndian.Uint64(data[8:]),
		Revision:   record.Revision{Epoch: protocol.Epoch(binary.BigEndian.Uint64(data[16:])), Version: binary.BigEndian.Uint64(data[24:])},
		Value:      data[registerHeaderBytes:],
	}, nil
}

func encodeValue(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// decodeValue reverses encodeValue, and returns the zero value for empty data. The store and the
// transport both verify checksums, so malformed data is a violated invariant.
func decodeValue[T any](data []byte) (value T) {
	if len(data) > 0 {
		err := cbor.Unmarshal(data, &value)
		if err != nil {
			panic(fmt.Sprintf("decode %T: %v", value, err))
		}
	}
	return value
}
