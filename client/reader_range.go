package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/covey-live/baton/protocol"
)

// ReadRange selects a part of a stream. At most one of ReaderOptions.Offset, StartsAtLatestKeyframe
// and StartTime may be set, and at most one of EndOffset and EndTime.
//
// A Reader waits for an EndTime that has passed, since the publisher may have a backlog. Without Follow,
// any other end that an open stream has not reached gives protocol.CodeIncomplete after the last byte.
type ReadRange struct {
	// StartsAtLatestKeyframe joins a live stream where a decoder can start.
	StartsAtLatestKeyframe bool
	// StartTime starts at the last keyframe that is not after this wall-clock time.
	StartTime time.Time
	// EndOffset, if not 0, is the first byte that Read omits. The last chunk of ReadChunk may extend beyond it.
	EndOffset protocol.Offset
	// EndTime stops before the first chunk that is not before this wall-clock time.
	EndTime time.Time
	// LiveLog, if not 0, is an epoch from protocol.StreamStatus.LiveLogs. The read then has what that live log has
	// committed beyond the stream, with protocol.FlagDiscontinuity after each gap. It excludes all other fields.
	LiveLog protocol.Epoch
}

// needsStartLookup reports whether a node chooses the first offset.
func (r ReadRange) needsStartLookup() bool {
	return r.StartsAtLatestKeyframe || !r.StartTime.IsZero() || r.LiveLog != 0
}

func (r ReadRange) validate(offset protocol.Offset) error {
	switch {
	case r.LiveLog != 0 && (offset != 0 || r != ReadRange{LiveLog: r.LiveLog}):
		return errors.New("a read of a live log takes no start or end")
	case r.needsStartLookup() && offset != 0, r.StartsAtLatestKeyframe && !r.StartTime.IsZero():
		return errors.New("a read starts at only one of an offset, the latest keyframe and a time")
	case r.EndOffset != 0 && !r.EndTime.IsZero():
		return errors.New("a read ends at only one of an offset and a time")
	case r.EndOffset != 0 && r.EndOffset < offset:
		return fmt.Errorf("the end offset %d is below the offset %d", r.EndOffset, offset)
	default:
		return nil
	}
}

// formatPath asks for the start only until a node has chosen it. Every reconnect continues by offset.
func (r *Reader) formatPath() string {
	query, requested := url.Values{"format": {"chunks"}, "follow": {strconv.FormatBool(r.options.Follow)}}, r.options.Range
	switch {
	case r.hasStarted || !requested.needsStartLookup():
		query.Set("offset", fmt.Sprint(r.offset))
	case requested.StartsAtLatestKeyframe:
		query.Set("start", "keyframe")
	case !requested.StartTime.IsZero():
		query.Set("start_time", requested.StartTime.Format(time.RFC3339Nano))
	}
	if r.options.Live {
		query.Set("live", "true")
	} else if requested.LiveLog != 0 {
		query.Set("live_log", fmt.Sprint(requested.LiveLog))
	}
	if requested.EndOffset != 0 {
		query.Set("end_offset", fmt.Sprint(requested.EndOffset))
	} else if !requested.EndTime.IsZero() {
		query.Set("end_time", requested.EndTime.Format(time.RFC3339Nano))
	}
	return "/v1/streams/" + r.stream + "/data?" + query.Encode()
}

// applyStartOffset fails without the header, because the reply may then ignore the range.
func (r *Reader) applyStartOffset(header http.Header) error {
	offset, err := strconv.ParseUint(header.Get(protocol.StartOffsetHeader), 10, 64)
	if err != nil && r.options.Range != (ReadRange{}) {
		return protocol.Errorf(protocol.CodeUnavailable, "the reply has no valid %s header", protocol.StartOffsetHeader)
	}
	if r.hasStarted {
		return nil
	}
	r.hasStarted = true
	if r.options.Range.needsStartLookup() {
		r.offset, r.options.Offset = protocol.Offset(offset), protocol.Offset(offset)
		r.applyLiveEpoch(header)
	}
	if r.options.OnStart != nil {
		r.options.OnStart(r.offset)
	}
	return nil
}

// slicePayload returns the bytes of chunk that Read returns.
func (r *Reader) slicePayload(chunk protocol.Chunk) []byte {
	if r.options.canSkip() {
		return chunk.Payload
	}
	start, end := max(chunk.Offset, r.options.Offset), chunk.End()
	if limit := r.options.Range.EndOffset; limit != 0 {
		end = max(start, min(end, limit))
	}
	return chunk.Payload[start-chunk.Offset : end-chunk.Offset]
}
