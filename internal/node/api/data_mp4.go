package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxMP4Files bounds the demultiplexers and the temporary files of a node.
	maxMP4Files = 32
	mp4CPUShare = 0.5
	// maxMP4FrameBytes fits all files with the largest pictures. A 6 Mbps stream takes 0.5 MiB.
	maxMP4FrameBytes = maxMP4Files * mp4.MaxUsualHeldBytes
)

var (
	mp4Files         = budget.NewFairSlots("MP4 files", maxMP4Files, budget.QueueTimeout)
	errRangeComplete = errors.New("the selected bytes were sent")
	// getMP4Budget waits for the first request, because the share depends on max_cpu_count.
	getMP4Budget = sync.OnceValue(func() *feed.Budget {
		return &feed.Budget{MaxBytes: maxMP4FrameBytes, CPUShare: budget.NewCPUShare("MP4 files", mp4CPUShare)}
	})
)

func isMP4Request(r *http.Request) bool {
	format := r.URL.Query().Get("format")
	return format == "mp4" || format == "thumbnail"
}

// sendMP4 serves /data with format=mp4 or format=thumbnail.
func (s *Server) sendMP4(w http.ResponseWriter, r *http.Request) error {
	stream, claims, authorizeErr := s.authorizeStream(r, auth.ActionRead)
	requested, rangeErr := parseDataRange(r)
	err := cmp.Or(authorizeErr, rangeErr)
	if err != nil {
		return err
	}
	if requested.follow {
		return protocol.Errorf(protocol.CodeBadRequest, "an MP4 file starts with the index of all its frames, so it excludes follow=true; use hls/live.m3u8")
	}
	ctx, releaseBinding := s.Keyring.BindContext(budget.WithTenant(r.Context(), claims.GetRootID()), claims)
	defer releaseBinding()
	ctx, releaseSlot, err := mp4Files.AcquireSlot(ctx, claims.GetRootID())
	if err != nil {
		return err
	}
	defer releaseSlot()
	ctx, account := getMP4Budget().OpenAccount(ctx)
	defer account.Close()
	query := r.URL.Query()
	file, err := s.scanMP4(ctx, account, stream, requested, fileVersion(query.Get(fileVersionParameter)), query.Get("format") == "thumbnail")
	account.Pause()
	// The scan of a long recording can outlast replyTimeout.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(replyTimeout))
	if err != nil {
		return err
	}
	defer file.Close()
	selected, err := writeMP4Header(w, stream, file, requested.bytes)
	if err != nil {
		return err
	}
	sendStreamingBody(w, r, func(body *bodyWriter) error {
		defer interruptWrites(ctx, r)()
		source := dataSource{Cursor: s.Reader.OpenRange(stream, file.Start, file.End)}
		defer source.Close()
		err := file.Write(&rangeWriter{body: body, pacer: account.Pacer, selected: selected}, source.listChunks(ctx, account.Pacer))
		if errors.Is(err, errRangeComplete) {
			return nil
		}
		return err
	})
	return nil
}

// mp4Reply is a file, with what its URL guarantees.
type mp4Reply struct {
	*mp4.File
	// hasFixedBytes is set if the URL gives this file from now on, and hasChanged if it has given another.
	hasFixedBytes, hasChanged bool
	isIncomplete              bool
}

func (r mp4Reply) formatEntityTag() string {
	return fmt.Sprintf(`"mp4-%d-%d-%d"`, r.Start, r.End, r.CountBytes())
}

// scanMP4 returns a reply that the caller must close. A client that accepts a redirect gets an unfixedURLError
// if it could not resume the file at this URL.
func (s *Server) scanMP4(ctx context.Context, account *feed.Account, stream string, requested dataRange, expected fileVersion, isThumbnail bool) (reply mp4Reply, err error) {
	requested.bytes = nil // It selects bytes of the file, not of the stream.
	source, err := s.openDataRange(ctx, stream, requested, func(source dataSource) error { return source.backlogError })
	if err != nil {
		return reply, err
	}
	defer source.Close()
	readChunk := func(offset protocol.Offset) mp4.Chunks { return s.readChunkAt(ctx, account.Pacer, stream, offset) }
	if expected.isProvisional() {
		readChunk = readUncommittedChunk
	}
	findSets := feed.BindSetIndex(ctx, s.HLS, stream, account)
	reply.File, err = mp4.ScanFile(source.listChunks(ctx, account.Pacer), readChunk, findSets, isThumbnail, func(heldBytes int) error { return account.ChargeStep(ctx, heldBytes) })
	if err != nil {
		return reply, err
	}
	reply.isIncomplete = expected.isIncomplete() || !isThumbnail && source.checkEnd(source.GetOffset()) != nil
	version := formatFileVersion(reply.File, reply.isIncomplete)
	isFinal := source.hasFixedStart && !reply.isIncomplete && !reply.IsProvisional && !reply.NeedsEarlierSets
	// A future end_time resolves to the end of an ended stream, which the next broadcast moves.
	hasFixedEnd := isThumbnail || reply.End >= source.limit && !requested.endTime.After(s.Reader.GetTime())
	reply.hasFixedBytes = isFinal && hasFixedEnd || expected != ""
	canNameVersion := expected == "" && !isThumbnail && s.hasMinRelease5() // Release 4 refuses the parameter.
	isRedirected := requested.acceptsRedirect && (isFinal || canNameVersion)
	// A redirect sends no file that a client could resume.
	reply.hasChanged = canNameVersion && s.earlyClips.recordFile(stream, requested, reply.formatEntityTag(), reply.hasFixedBytes || isRedirected)
	target := unfixedURLError{offset: source.origin, broadcastOffset: read.LatestBroadcast, endOffset: reply.End}
	if canNameVersion {
		target.version = version
	}
	switch {
	case expected != "" && expected != version:
		err = protocol.Errorf(protocol.CodeConflict, "the range gives an MP4 file with %s=%s, not %.40q; request it without that parameter", fileVersionParameter, version, expected)
	case isRedirected && (!reply.hasFixedBytes || reply.hasChanged):
		err = target
	}
	if err != nil {
		reply.Close()
	}
	return reply, err
}

// listChunks pauses pacer while it waits.
func (d dataSource) listChunks(ctx context.Context, pacer *budget.Pacer) mp4.Chunks {
	readChunks := func() ([]protocol.Chunk, error) {
		pacer.Pause()
		return d.ReadChunks(ctx, nil)
	}
	return func(yield func(protocol.Chunk, error) bool) {
		chunks, err := readChunks()
		for ; err == nil; chunks, err = readChunks() {
			for _, chunk := range chunks {
				if !yield(chunk, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(protocol.Chunk{}, err)
		}
	}
}

// readChunkAt implements mp4.ChunkReader.
func (s *Server) readChunkAt(ctx context.Context, pacer *budget.Pacer, stream string, offset protocol.Offset) mp4.Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		pacer.Pause()
		source, err := s.openDataRange(ctx, stream, dataRange{offset: offset, endOffset: offset + 1}, func(dataSource) error { return nil })
		if err != nil {
			yield(protocol.Chunk{}, err)
			return
		}
		defer source.Close()
		for chunk, err := range source.listChunks(ctx, pacer) {
			yield(chunk, err)
			return
		}
		err = source.checkEnd(offset)
		if err != nil {
			yield(protocol.Chunk{}, err)
		}
	}
}

func writeMP4Header(w http.ResponseWriter, stream string, file mp4Reply, requested *byteRange) (selected contentRange, err error) {
	length, header, status := uint64(file.CountBytes()), w.Header(), http.StatusOK
	entityTag := file.formatEntityTag()
	selected = contentRange{0, length - 1, length}
	if (!file.hasFixedBytes || file.hasChanged) && requested.skipsBytes() && requested.condition == "" {
		return selected, newRangeConflictError("this URL may have named another MP4 file before; start at byte 0, and follow the redirect")
	}
	if file.hasFixedBytes && requested != nil && cmp.Or(requested.condition, entityTag) == entityTag {
		selected, err = requested.resolve(length)
		if err != nil {
			return selected, err
		}
		header.Set("Content-Range", selected.String())
		status = http.StatusPartialContent
	}
	header.Set("Accept-Ranges", "none")
	if file.hasFixedBytes {
		header.Set("Accept-Ranges", "bytes")
		header.Set("ETag", entityTag)
	}
	if file.isIncomplete {
		header.Set(protocol.IncompleteHeader, "true")
	}
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Type", "video/mp4")
	header.Set("Content-Disposition", fmt.Sprintf(`inline; filename="%s-%d.mp4"`, stream, file.Start))
	header.Set("Content-Length", strconv.FormatUint(selected.last+1-selected.first, 10))
	header.Set(protocol.StartOffsetHeader, strconv.FormatUint(uint64(file.Start), 10))
	if tracks := file.Omitted.String(); tracks != "" {
		header.Set(protocol.OmittedTracksHeader, tracks)
	}
	w.WriteHeader(status)
	return selected, nil
}

// rangeWriter passes on the selected bytes, and then fails with errRangeComplete.
type rangeWriter struct {
	body     *bodyWriter
	pacer    *budget.Pacer
	selected contentRange
	position uint64
}

func (w *rangeWriter) Write(data []byte) (int, error) {
	w.pacer.Pause()
	w.body.write(w.selected.sliceData(data, w.position))
	w.position += uint64(len(data))
	if w.body.err == nil && w.position > w.selected.last {
		return len(data), errRangeComplete
	}
	return len(data), w.body.err
}
