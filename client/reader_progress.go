package client

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// minProgressBytes exceeds the size of a heartbeat or an advice.
	minProgressBytes = 1024
	// maxProgressReadBytes is one TLS record. A read of a chunked HTTP body returns only once its buffer is full.
	maxProgressReadBytes = 16 << 10
)

// frameProgress counts the bytes of an incomplete chunk as progress, unless an earlier connection had as many.
type frameProgress struct {
	body io.Reader
	// position is the Reader's offset plus the bytes of the current frame, and maxPosition its maximum.
	start, position, maxPosition protocol.Offset
	progressedAt                 atomic.Pointer[time.Time]
}

// startFrame returns body, from which one frame is read at offset.
func (f *frameProgress) startFrame(body io.Reader, offset protocol.Offset) io.Reader {
	f.body, f.start, f.position = body, offset, offset
	return f
}

func (f *frameProgress) Read(buffer []byte) (int, error) {
	count, err := f.body.Read(buffer[:min(len(buffer), maxProgressReadBytes)])
	f.position += protocol.Offset(count)
	if f.position > max(f.maxPosition, f.start+minProgressBytes) {
		f.maxPosition = f.position
		f.progressedAt.Store(new(time.Now()))
	}
	return count, err
}

// getProgressTime returns the time of the last progress, and at least since. It is safe for concurrent use.
func (f *frameProgress) getProgressTime(since time.Time) time.Time {
	if last := f.progressedAt.Load(); last != nil && last.After(since) {
		return *last
	}
	return since
}
