package lease

// ClusterValue is one version of a small, cluster-wide value. The zero value precedes the first write.
type ClusterValue struct {
	Version uint64 `cbor:"1,keyasint"`
	Data    []byte `cbor:"2,keyasint"`
}

// ReadValue returns the latest chosen version of the value with the given name.
func (s *Service) ReadValue(name string, done func(ClusterValue, error)) {
	id := registerID{Name: name, Position: valuePosition}
	s.startRead(id, func(result summary, err error) {
		if err != nil {
			done(ClusterValue{}, err)
			return
		}
		s.resolveValue(id, result, func(chosen []byte, err error) { done(decodeValue[ClusterValue](chosen), err) })
	})
}

// SwapValue replaces version next.Version-1 of a value with next. The error has
// protocol.CodeConflict if the register holds another value; next may have been chosen and
// replaced in between. After any other error, next may still be chosen.
func (s *Service) SwapValue(name string, next ClusterValue, done func(error)) {
	isReplaceable := func(current []byte) bool { return decodeValue[ClusterValue](current).Version+1 == next.Version }
	s.swapRegister(registerID{Name: name, Position: valuePosition}, encodeValue(next), next.Version, isReplaceable, done)
}
