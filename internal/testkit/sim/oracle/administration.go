package oracle

import "github.com/covey-live/baton/protocol"

// ObserveEnd must be called before a request to end the stream. The caller calls confirm if the
// request succeeds.
func (s *Stream) ObserveEnd() (confirm func()) {
	s.isEndRequested = true
	var epoch protocol.Epoch
	for _, resumed := range s.resumptions {
		epoch = max(epoch, resumed.epoch)
	}
	return func() { s.endedEpoch = max(s.endedEpoch, epoch) }
}

// ObserveDelete is like ObserveEnd, for a request to delete the stream.
func (s *Stream) ObserveDelete() (confirm func()) {
	s.isDeleteRequested = true
	s.keys.revocationCount++
	confirmEnd, committedEnd := s.ObserveEnd(), s.committedEnd
	return func() {
		confirmEnd()
		s.confirmedStart = max(s.confirmedStart, committedEnd)
		for _, candidate := range s.records.listCandidates() {
			s.checkStartOffset(candidate.value)
		}
	}
}

// PermitTrim must be called before a request to trim the stream to start.
func (s *Stream) PermitTrim(start protocol.Offset) { s.permittedStart = max(s.permittedStart, start) }
