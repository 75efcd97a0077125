package lease

import (
	"github.com/covey-live/baton/protocol"
)

// keyGenerationSuffix follows a stream's name in the name of the value whose version is the generation
// of its key. That is not a field of the record, which a node of an earlier release would drop.
const keyGenerationSuffix = suffixSeparator + "key"

// ReadKeyGeneration returns the generation of the key of stream, or 0 if none was ever issued.
func (s *Service) ReadKeyGeneration(stream string, done func(uint64, error)) {
	s.ReadValue(stream+keyGenerationSuffix, func(value ClusterValue, err error) { done(value.Version, err) })
}

// ReadNearestKeyGeneration returns the generation that the first acceptor to reply has. It is a hint.
func (s *Service) ReadNearestKeyGeneration(stream string, done func(uint64, error)) {
	s.readNearestValue(newValueID(stream+keyGenerationSuffix), func(value []byte, err error) { done(decodeValue[ClusterValue](value).Version, err) })
}

// RaiseKeyGeneration makes the generation at least minGeneration, and returns the chosen one.
func (s *Service) RaiseKeyGeneration(stream string, minGeneration uint64, done func(uint64, error)) {
	s.enqueueUpdate(&registerUpdate{
		id:    newValueID(stream + keyGenerationSuffix),
		epoch: protocol.Epoch(minGeneration),
		modify: func(current []byte) []byte {
			return encodeValue(ClusterValue{Version: max(minGeneration, decodeValue[ClusterValue](current).Version)})
		},
		done: func(chosen []byte, err error) { done(decodeValue[ClusterValue](chosen).Version, err) },
	})
}
