package oracle

import "slices"

// keyHistory is what clients know about the key of a stream.
type keyHistory struct {
	// confirmedGeneration is the highest that a reset has returned.
	confirmedGeneration uint64
	// revocationCount counts the requests that may each have replaced one key.
	revocationCount int
	register        registerHistory[uint64]
}

// ObserveKeyReset must be called before a request to reset the key. The caller calls confirm if the
// request succeeds.
func (s *Stream) ObserveKeyReset() (confirm func(generation uint64)) {
	s.isEndRequested = true
	s.keys.revocationCount++
	return func(generation uint64) { s.keys.confirmedGeneration = max(s.keys.confirmedGeneration, generation) }
}

// GetKeyGeneration returns the highest generation that a reset has returned, or 0.
func (s *Stream) GetKeyGeneration() uint64 { return s.keys.confirmedGeneration }

// ListKeyGenerations returns every generation that the key's register has had, ascending.
func (s *Stream) ListKeyGenerations() []uint64 {
	return s.keys.listGenerations(func(proposed *proposal[uint64]) bool { return proposed.isChosen })
}

func (h *keyHistory) listGenerations(isIncluded func(*proposal[uint64]) bool) (generations []uint64) {
	for _, proposed := range h.register.proposals {
		if isIncluded(proposed) {
			generations = append(generations, proposed.value)
		}
	}
	slices.Sort(generations)
	return slices.Compact(generations)
}

// mayBeRevoked reports whether there were enough requests to replace generation and each earlier one.
func (h *keyHistory) mayBeRevoked(generation uint64) bool {
	earlier := h.listGenerations(func(proposed *proposal[uint64]) bool { return proposed.isCertain && proposed.value < generation })
	return len(earlier) < h.revocationCount
}
