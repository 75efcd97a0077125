package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// checkFixedStart returns the reason, if any, for which an earlier request for the same URL may have
// begun at another offset than start. A byte position would then select the wrong bytes.
func (s *Server) checkFixedStart(ctx context.Context, stream string, requested dataRange, start read.Position) (reason string, err error) {
	switch {
	case requested.hasFrames:
		return "format=chunks has heartbeats", nil
	case requested.startsAtKeyframe:
		return "start=keyframe moves with the stream", nil
	case start.IsPending || start.IsProvisional:
		return "the stream has not reached start_time", nil
	case start.IsKeyframeTrimmed:
		return "retention may have removed the keyframe before start_time", nil
	case requested.startTime.IsZero() || !requested.hasRangeHeader:
		return "", nil
	}
	earliest, err := s.Reader.FindStartTime(ctx, stream, time.UnixMilli(0))
	if err != nil || earliest.Offset < start.Offset {
		return "", err
	}
	snapshot, err := s.Reader.ResolveSnapshot(ctx, stream)
	if err != nil || snapshot.Record.StartOffset == 0 {
		return "", err
	}
	return "retention or a deletion may have moved the start of start_time", nil
}

// findFirstByte sets the origin of source to start. Its cursor opens at from, which is past start for a
// resumed read, whose earlier bytes retention may have removed.
func (s *Server) findFirstByte(ctx context.Context, source *dataSource, requested dataRange) (start read.Position, from protocol.Offset, err error) {
	start, err = s.findStart(ctx, source.stream, requested)
	if err != nil {
		return start, 0, err
	}
	reason, err := s.checkFixedStart(ctx, source.stream, requested, start)
	source.origin, source.hasFixedStart, source.isStartProvisional = start.Offset, reason == "", start.IsProvisional
	switch {
	case err != nil || !requested.bytes.skipsBytes() || requested.bytes.condition != "":
		return start, start.Offset, err
	case reason != "":
		return start, 0, newRangeConflictError(reason + "; pass offset instead, counted from the first reply's " + protocol.StartOffsetHeader)
	default:
		return start, min(start.Offset+protocol.Offset(requested.bytes.first), math.MaxInt64), nil
	}
}

// newRangeConflictError has status 409. curl and wget would take 416 for a complete download, and wget appends the rest of a reply with 200.
func newRangeConflictError(reason string) error {
	return protocol.Errorf(protocol.CodeConflict, "header Range cannot select bytes, because %s", reason)
}

// findResumedBroadcast returns an offset in the broadcast that a follower which has the bytes before from was reading.
// isEndUnknown is set if that is not the latest, since the first request may then have followed a later one too.
func (s *Server) findResumedBroadcast(ctx context.Context, stream string, from protocol.Offset) (offset protocol.Offset, isEndUnknown bool, err error) {
	cursor, err := s.Reader.OpenBroadcastRead(ctx, stream, from, read.LatestBroadcast)
	if err != nil {
		return 0, false, err
	}
	defer cursor.Close()
	return min(from-1, cursor.GetBroadcastOffset()), from <= cursor.GetBroadcastOffset(), nil
}

// checkResumeOffset refuses a Range past the committed bytes. No client has the bytes before it, and a
// player that seeks there for the duration would wait forever.
func (s *Server) checkResumeOffset(ctx context.Context, stream string, from protocol.Offset) error {
	cursor, err := s.Reader.OpenRead(ctx, stream, from)
	if err == nil {
		cursor.Close()
	}
	return err
}

// applyByteRange narrows source, which has not been read, to the Range header.
func (d *dataSource) applyByteRange(ctx context.Context, requested dataRange) error {
	bytes := requested.bytes
	if bytes == nil || !d.hasFixedStart {
		return nil
	}
	if requested.follow {
		return d.applyFollowingByteRange(ctx, bytes)
	}
	if !bytes.selectsAll() {
		err := cmp.Or(d.backlogError, d.WaitForEnd(ctx, nil))
		if err != nil {
			return err
		}
	}
	length, isKnown := d.getCompleteLength()
	if !isKnown || length == 0 && bytes.selectsAll() || bytes.condition != "" && bytes.condition != d.formatEntityTag(length) {
		return nil
	}
	selected, err := bytes.resolve(length)
	if err == nil {
		d.selectBytes(selected)
	}
	return err
}

func (d *dataSource) applyFollowingByteRange(ctx context.Context, bytes *byteRange) error {
	switch {
	case bytes.selectsAll() || bytes.condition != "": // Such a reply has no entity tag.
		return nil
	case bytes.isSuffix:
		return protocol.Errorf(protocol.CodeBadOffset, "header Range has a suffix, but a reply with follow=true has no length")
	}
	d.selectBytes(contentRange{bytes.first, bytes.last, unknownLength})
	// A client that resumes at the end of the broadcast must not get an empty range, which it would request again.
	err := d.WaitForChunks(ctx, time.After(protocol.NodeHeartbeatInterval))
	if errors.Is(err, io.EOF) {
		return cmp.Or(d.checkEnd(d.GetOffset()), protocol.Errorf(protocol.CodeBadOffset, "header Range starts at position %d, which is not before the end of the reply", bytes.first))
	}
	return nil // The body repeats any other failure.
}

func (d *dataSource) selectBytes(selected contentRange) {
	if !d.isMarkedIncomplete() {
		d.requiredEnd = 0
	}
	d.selected = &selected
	d.SkipTo(d.origin + protocol.Offset(selected.first))
	d.LimitOffset(d.origin + protocol.Offset(selected.last) + 1)
}

// getCompleteLength returns the length of the reply without a Range header.
func (d dataSource) getCompleteLength() (length uint64, isKnown bool) {
	if d.selected != nil {
		return d.selected.completeLength, d.selected.completeLength != unknownLength
	}
	return uint64(max(min(d.GetEnd(), d.limit), d.origin) - d.origin), d.GetEnd() != read.NoEnd && d.backlogError == nil
}

// formatEntityTag is a strong validator, because the bytes at an offset never change.
func (d dataSource) formatEntityTag(length uint64) string {
	return fmt.Sprintf(`"%d-%d"`, d.origin, d.origin+protocol.Offset(length))
}

// setRangeHeaders returns the status of the reply.
func (d dataSource) setRangeHeaders(header http.Header) (status int) {
	if !d.hasFixedStart {
		header.Set("Accept-Ranges", "none")
		return http.StatusOK
	}
	header.Set("Accept-Ranges", "bytes")
	if length, isKnown := d.getCompleteLength(); isKnown {
		header.Set("ETag", d.formatEntityTag(length))
	}
	if d.selected == nil {
		return http.StatusOK
	}
	header.Set("Content-Range", d.selected.String())
	return http.StatusPartialContent
}
