package client

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/covey-live/baton/protocol"
)

func (o ReaderOptions) isLive() bool { return o.Live || o.UsesLiveLog }

// canSkip reports whether a chunk with protocol.FlagDiscontinuity may start at another offset than the previous one ends.
func (o ReaderOptions) canSkip() bool { return o.isLive() || o.Range.LiveLog != 0 }

// normalizeLive makes a live read start at the latest keyframe.
func (o *ReaderOptions) normalizeLive() error {
	if !o.isLive() {
		return nil
	}
	o.Range.StartsAtLatestKeyframe = true
	if !o.Follow || o.Offset != 0 || o.Range != (ReadRange{StartsAtLatestKeyframe: true}) {
		return errors.New("a live read follows the stream from its latest keyframe, and takes no other start or end")
	}
	return nil
}

// isValidSkip reports whether chunk is a later one of the same session, or starts the next session.
func (r *Reader) isValidSkip(chunk *protocol.Chunk) bool {
	return r.options.canSkip() && chunk.Flags&protocol.FlagDiscontinuity != 0 && (chunk.Offset > r.offset || chunk.Epoch > r.epoch)
}

func (r *Reader) setLiveHeader(header http.Header) {
	if r.options.isLive() {
		header.Set(protocol.LiveEpochHeader, strconv.FormatUint(uint64(r.epoch), 10))
	}
}

// applyLiveEpoch takes the epoch that belongs to the start offset. A node without live reads sends none.
func (r *Reader) applyLiveEpoch(header http.Header) {
	epoch, err := strconv.ParseUint(header.Get(protocol.LiveEpochHeader), 10, 64)
	if err == nil {
		r.epoch = protocol.Epoch(epoch)
	}
}
