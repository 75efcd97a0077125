package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

// dataFormat is one value of the "format" parameter.
type dataFormat struct {
	// prepareReply runs before the status of a reply is sent.
	prepareReply func(ctx context.Context, r *http.Request, source dataSource, follow bool) error
	setHeader    func(http.Header, dataSource)
	sendBody     func(context.Context, *bodyWriter, dataSource) error
}

var dataFormats = map[string]dataFormat{
	"raw":    {preparePayloads, setPayloadHeader, sendPayloads},
	"chunks": {prepareFrames, setFramesHeader, sendFrames},
}

func (s *Server) handleStreamData(w http.ResponseWriter, r *http.Request) {
	if isMP4Request(r) {
		err := s.sendMP4(w, r)
		if err != nil {
			writeDataError(w, r, err)
		}
		return
	}
	stream, claims, authorizeError := s.authorizeStream(r, auth.ActionRead)
	requested, rangeError := parseDataRange(r)
	follow := requested.follow
	format, formatError := parseDataFormat(r, follow || requested.live.isRequested())
	err := cmp.Or(authorizeError, rangeError, formatError)
	if err != nil {
		writeError(w, err)
		return
	}
	ctx, release := s.Keyring.BindContext(budget.WithTenant(r.Context(), claims.GetRootID()), claims)
	defer release()
	source, err := s.openDataRange(ctx, stream, requested, func(source dataSource) error { return format.prepareReply(ctx, r, source, follow) })
	if err != nil {
		writeDataError(w, r, err)
		return
	}
	defer source.Close()
	setSourceHeaders(w.Header(), source, follow)
	format.setHeader(w.Header(), source)
	w.WriteHeader(source.setRangeHeaders(w.Header()))
	sendStreamingBody(w, r, func(body *bodyWriter) error {
		if follow && r.Header.Get(protocol.AdviceHeader) == "true" {
			body.writtenOffset.Store(uint64(source.GetOffset()))
			defer s.Publisher.AdviseReader(stream, body.getWrittenOffset, body.pendingAdvice.Store)()
		}
		return format.sendBody(ctx, body, source)
	})
}

func setSourceHeaders(header http.Header, source dataSource, follow bool) {
	header.Set("Cache-Control", "no-store")
	header.Set(protocol.StartOffsetHeader, strconv.FormatUint(uint64(source.GetOffset()), 10))
	if follow {
		header.Set(protocol.BroadcastOffsetHeader, strconv.FormatUint(uint64(source.GetBroadcastOffset()), 10))
	}
	if follow && source.CanSkip() {
		header.Set(protocol.LiveEpochHeader, strconv.FormatUint(uint64(source.GetLiveEpoch()), 10))
	}
	if source.isMarkedIncomplete() {
		header.Set(protocol.IncompleteHeader, "true")
	}
}

func parseDataFormat(r *http.Request, follow bool) (dataFormat, error) {
	name := cmp.Or(r.URL.Query().Get("format"), "raw")
	format, found := dataFormats[name]
	if !found {
		return format, protocol.Errorf(protocol.CodeBadRequest, "parameter format=%.40q is not raw, chunks, mp4 or thumbnail", name)
	}
	if follow && name == "raw" && !r.ProtoAtLeast(1, 1) {
		return format, protocol.Errorf(protocol.CodeBadRequest, "follow=true needs HTTP/1.1 or format=chunks: %s cannot mark a truncated reply", r.Proto)
	}
	return format, nil
}

// preparePayloads waits for the first chunk, because a raw body cannot name the cause of a failure.
// HEAD has only Content-Length to report, and HTTP/1.0 needs it to mark a truncated reply.
func preparePayloads(ctx context.Context, r *http.Request, cursor dataSource, follow bool) error {
	if cursor.StartsAtTimeout() { // A truncated body would make the client repeat this request.
		return protocol.Errorf(protocol.CodeConflict, "%v", read.NewTimedOutError(r.PathValue("name"), cursor.GetOffset()))
	}
	if cursor.isStartProvisional { // wget would resume this reply in spite of its Accept-Ranges.
		return protocol.Errorf(protocol.CodeUnavailable, "start_time is just after the last chunk of stream %q, and a keyframe before it may still arrive", cursor.stream)
	}
	if follow {
		return nil
	}
	if cursor.backlogError != nil && !r.ProtoAtLeast(1, 1) {
		return cursor.backlogError
	}
	if r.Method == http.MethodHead || !r.ProtoAtLeast(1, 1) {
		return cursor.WaitForEnd(ctx, nil)
	}
	err := cursor.WaitForChunks(ctx, nil)
	if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func setPayloadHeader(header http.Header, cursor dataSource) {
	header.Set("Content-Type", "application/octet-stream")
	if cursor.GetEnd() != read.NoEnd && cursor.backlogError == nil {
		header.Set("Content-Length", strconv.FormatUint(uint64(cursor.GetEnd()-cursor.GetOffset()), 10))
	}
}

// sendPayloads sends the bytes from the cursor's offset to its end. It fails an incomplete reply that
// has no header to say so, or whose client has reason to expect the whole range.
func sendPayloads(ctx context.Context, body *bodyWriter, cursor dataSource) error {
	mayEndEarly := cursor.isMarkedIncomplete() && cursor.backlogError == nil
	for body.flush() == nil {
		offset := cursor.GetOffset()
		chunks, err := cursor.ReadChunks(ctx, nil)
		switch {
		case errors.Is(err, io.EOF) && mayEndEarly:
			return nil
		case errors.Is(err, io.EOF):
			return cursor.checkEnd(offset)
		case err != nil:
			return err
		}
		for _, chunk := range chunks {
			if !cursor.CanSkip() {
				chunk.Payload = chunk.Payload[max(offset, chunk.Offset)-chunk.Offset : min(cursor.GetOffset(), chunk.End())-chunk.Offset]
			}
			body.write(chunk.Payload)
		}
	}
	return body.err
}

// prepareFrames gives a client that retries no start offset until that is final.
func prepareFrames(_ context.Context, _ *http.Request, source dataSource, _ bool) error {
	if source.isStartPending {
		return source.backlogError
	}
	return nil
}

func setFramesHeader(header http.Header, _ dataSource) {
	header.Set("Content-Type", protocol.ChunksContentType)
}

// sendFrames sends the body that protocol.ChunksContentType describes.
func sendFrames(ctx context.Context, body *bodyWriter, cursor dataSource) error {
	heartbeatTimer := time.NewTimer(protocol.NodeHeartbeatInterval)
	defer heartbeatTimer.Stop()
	var prefix []byte
	interval := protocol.NodeHeartbeatInterval
	writeAdvice := func() {
		advice := body.pendingAdvice.Swap(nil)
		if advice != nil {
			body.write(protocol.AppendDelimitedFrame(nil, advice))
			interval = 3 * protocol.OwnerHeartbeatInterval / 2
		}
	}
	for body.flush() == nil {
		heartbeatTimer.Reset(interval)
		chunks, err := cursor.ReadChunks(ctx, heartbeatTimer.C)
		writeAdvice()
		if errors.Is(err, io.EOF) {
			err = cmp.Or(cursor.checkEnd(cursor.GetOffset()), err)
		}
		switch {
		case errors.Is(err, io.EOF):
			body.write(protocol.AppendDelimitedFrame(nil, &protocol.Ended{EndOffset: cursor.GetOffset()}))
			return body.err
		case err != nil:
			body.write(protocol.AppendDelimitedFrame(nil, protocol.NewRefuse(err)))
			return cmp.Or(body.flush(), err)
		case len(chunks) == 0:
			body.write(protocol.AppendDelimitedFrame(nil, &protocol.Heartbeat{}))
		}
		for _, chunk := range chunks {
			prefix = protocol.AppendDelimitedChunkPrefix(prefix[:0], chunk.ChunkHeader)
			body.write(prefix)
			body.write(chunk.Payload)
			body.writtenOffset.Store(uint64(chunk.End()))
			writeAdvice() // On a full link, the rest of the batch can take seconds.
		}
	}
	return body.err
}
