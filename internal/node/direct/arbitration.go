package direct

import (
	"encoding/binary"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// An eviction is a takeover from a publisher that is still sending. After maxEvictionCount in a
	// row, the publisher keeps the stream while it sends. The count is odd, so the newer of two
	// encoders wins.
	maxEvictionCount = 3
	// evictionWindow is the longest interval between evictions in a row.
	evictionWindow = reconnectWindow
)

// evictionHistory is the annotation of a direct session: a version byte, count, and the wall time
// in big-endian Unix seconds. Clock skew can only change which encoder wins.
type evictionHistory struct {
	count        uint8
	lastEviction time.Time
}

const historyVersion, historyBytes = 1, 10

func encodeHistory(history evictionHistory) []byte {
	if history.count == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64([]byte{historyVersion, history.count}, uint64(history.lastEviction.Unix()))
}

func decodeHistory(annotation []byte) evictionHistory {
	if len(annotation) != historyBytes || annotation[0] != historyVersion {
		return evictionHistory{}
	}
	return evictionHistory{annotation[1], time.Unix(int64(binary.BigEndian.Uint64(annotation[2:])), 0)}
}

// arbitration decides whether a new connection may replace the session of previous.
type arbitration struct {
	stream   string
	previous record.Record
	// isStale says that the connection may be dead, or older than that session.
	isStale bool
}

func (a arbitration) isProtected() bool {
	return decodeHistory(a.previous.Attributes.Annotation).count >= maxEvictionCount
}

func (a arbitration) getLimits() directinput.Limits {
	if a.isStale || a.isProtected() {
		return directinput.ProtectedLimits
	}
	return directinput.HandoverLimits
}

// decideTakeover returns the history of the new session, or the reason to refuse it.
func (a arbitration) decideTakeover(publisher directinput.PublisherState) (evictionHistory, error) {
	history := decodeHistory(a.previous.Attributes.Annotation)
	isLive := publisher == directinput.PublisherSending || publisher == directinput.PublisherBacklogged || publisher == directinput.PublisherNotDirect && a.previous.Open != nil
	switch {
	case isLive && a.isProtected():
		return evictionHistory{}, protocol.Errorf(protocol.CodeConflict, "two encoders publish stream %q; after %d evictions in a row, the other one keeps it while it sends", a.stream, history.count)
	case isLive && a.isStale:
		return evictionHistory{}, protocol.Errorf(protocol.CodeUnavailable, "this connection was delayed, and stream %q has a live publisher that may be newer; connect again to replace it", a.stream)
	case publisher == directinput.PublisherNotDirect || publisher == directinput.PublisherClosed || a.isProtected():
		return evictionHistory{}, nil
	}
	if time.Since(history.lastEviction) > evictionWindow {
		history = evictionHistory{}
	}
	if publisher == directinput.PublisherSilent {
		return history, nil
	}
	return evictionHistory{history.count + 1, time.Now()}, nil
}
