package lease

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/codec"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// The values and messages of a start, a takeover and a roll. The methods below implement env.BinaryMessage.
var (
	recordCodec     = codec.New[record.Record]()
	descriptorCodec = codec.New[record.Descriptor]()
	prepareCodec    = codec.New[prepareRequest]()
	acceptCodec     = codec.New[acceptRequest]()
	mergeCodec      = codec.New[mergeRequest]()
	readCodec       = codec.New[readRequest]()
	replyCodec      = codec.New[roundReply]()
)

func (r *prepareRequest) AppendEncoding(buffer []byte) []byte { return prepareCodec.Append(buffer, r) }
func (r *acceptRequest) AppendEncoding(buffer []byte) []byte  { return acceptCodec.Append(buffer, r) }
func (r *mergeRequest) AppendEncoding(buffer []byte) []byte   { return mergeCodec.Append(buffer, r) }
func (r *readRequest) AppendEncoding(buffer []byte) []byte    { return readCodec.Append(buffer, r) }
func (r *roundReply) AppendEncoding(buffer []byte) []byte     { return replyCodec.Append(buffer, r) }

func (r *prepareRequest) Decode(data []byte) error { return prepareCodec.Decode(data, r) }
func (r *acceptRequest) Decode(data []byte) error  { return acceptCodec.Decode(data, r) }
func (r *mergeRequest) Decode(data []byte) error   { return mergeCodec.Decode(data, r) }
func (r *readRequest) Decode(data []byte) error    { return readCodec.Decode(data, r) }
func (r *roundReply) Decode(data []byte) error     { return replyCodec.Decode(data, r) }

func encodeValue(value any) []byte {
	const typicalBytes = 512
	switch value := value.(type) {
	case record.Record:
		return recordCodec.Append(make([]byte, 0, typicalBytes), &value)
	case record.Descriptor:
		return descriptorCodec.Append(nil, &value)
	}
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// decodeValue reverses encodeValue, and returns the zero value for empty data. The store and the
// transport both verify checksums, so malformed data is a violated invariant.
func decodeValue[T any](data []byte) (value T) {
	if len(data) == 0 {
		return value
	}
	var err error
	switch target := any(&value).(type) {
	case *record.Record:
		err = recordCodec.Decode(data, target)
	case *record.Descriptor:
		err = descriptorCodec.Decode(data, target)
	default:
		err = cbor.Unmarshal(data, target)
	}
	if err != nil {
		panic(fmt.Sprintf("decode %T: %v", value, err))
	}
	return value
}
