package publish

import "github.com/covey-live/baton/protocol"

// AcceptLiveFirst implements ingest.LiveEncoder.
func (e *encoder) AcceptLiveFirst() {
	(*Connection)(e).updateStatus(func(status *Status) { status.IsLiveFirst = true })
}

// ReportLive implements ingest.LiveEncoder.
func (e *encoder) ReportLive(live *protocol.LiveStatus) {
	(*Connection)(e).updateStatus(func(status *Status) { status.Live = live })
}

// GetAckedOffset returns the committed offset of the stream.
func (s Status) GetAckedOffset() protocol.Offset {
	if s.Live != nil {
		return s.Live.CommittedOffset
	}
	return s.Committed
}
