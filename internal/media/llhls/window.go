package llhls

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/protocol"
)

var errIdle = protocol.Errorf(protocol.CodeUnavailable, "the stream had no viewer for %v", idleTimeout)

type windowKey struct {
	stream string
	// audio, if not empty, is the format that another node has taken from frames before the window.
	audio AudioName
}

// window packages one stream. One goroutine runs it.
type window struct {
	service *Service
	windowKey
	state atomic.Pointer[windowState]
	// requestTime and idleTimer require the mutex of service.
	requestTime time.Time
	idleTimer   *time.Timer

	account  *feed.Account
	packager *packager
	// demuxerBytes is the memory of the demultiplexer.
	demuxerBytes int
	// servedOffset excludes the segments that only supply the state for the later ones.
	servedOffset protocol.Offset
	target       catchUpTarget
}

// windowState is immutable. replaced is closed when a later state exists.
type windowState struct {
	playlist *Playlist
	err      error
	replaced chan struct{}
}

func newWindow(service *Service, key windowKey) *window {
	w := &window{service: service, windowKey: key}
	w.state.Store(&windowState{playlist: new(Playlist), replaced: make(chan struct{})})
	return w
}

// waitForPlaylist returns the first playlist that isExpected accepts, or after timeout the latest.
func (w *window) waitForPlaylist(ctx context.Context, timeout time.Duration, isExpected func(*Playlist) bool) (*Playlist, error) {
	var timeouts <-chan time.Time
	for {
		state := w.state.Load()
		if state.err != nil || isExpected(state.playlist) {
			return state.playlist, state.err
		}
		if timeouts == nil {
			timeouts = time.After(timeout)
		}
		select {
		case <-state.replaced:
		case <-timeouts:
			return state.playlist, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (w *window) setState(playlist *Playlist, err error) {
	close(w.state.Swap(&windowState{playlist, err, make(chan struct{})}).replaced)
}

func (w *window) run(ctx context.Context) {
	ctx, w.account = w.service.Budget.OpenAccount(ctx)
	defer w.account.Close()
	defer func() { w.packager = nil }() // The runtime may keep the stopped idleTimer, and thus w.
	err := w.followStream(ctx)
	var segments []segment
	if feed.IsEnd(err) && w.packager != nil {
		w.packager.finish(errors.Is(err, io.EOF))
		segments, err = w.packager.segments, cmp.Or(w.packager.err, err)
	}
	w.account.Pause()
	if feed.IsEnd(err) {
		w.publishEnd(ctx, segments)
	} else {
		w.setState(nil, err)
	}
}

// publishEnd lists the last parts endListDelay before the end, if players have a live playlist. hls.js
// loads no further part of its current segment from a playlist that has ended.
func (w *window) publishEnd(ctx context.Context, segments []segment) {
	expiry := time.After(endedTimeout)
	previous, last := w.state.Load().playlist, len(segments)-1
	if previous.hasCompleteSegment() && last > 0 && len(segments[last].parts) > 0 && !previous.HasPosition(Position{Segment: segments[last].Media}) {
		// The last segment stays open: hls.js misreads a live playlist that ends with a complete one.
		live := slices.Clone(segments)
		live[last].isComplete = false
		w.publishPlaylist(live)
		select {
		case <-time.After(endListDelay):
		case <-ctx.Done():
		}
	}
	w.setState(newPlaylist(segments, w.servedOffset, true), nil)
	select {
	case <-expiry:
	case <-ctx.Done():
	}
}

// followStream packages the latest broadcast, from the segments before its window to its end.
func (w *window) followStream(ctx context.Context) error {
	recent, err := w.waitForSegments(ctx)
	if err != nil {
		return err
	}
	plan := planStart(recent.Segments)
	w.packager, w.servedOffset = newPackager(recent.Segments[:plan.firstIndex+1]), plan.servedOffset
	w.target = catchUpTarget{offset: recent.CommittedOffset, isEnded: recent.IsEnded}
	w.packager.chargePart = func() error { return w.chargeStep(ctx) }
	startCtx, cancel := w.limitStartTime(ctx)
	defer cancel()
	err = w.loadAudioFormat(startCtx)
	if err != nil {
		return err
	}
	start := w.packager.first.Mark.Offset
	source, err := w.service.OpenBroadcast(ctx, w.stream, start, start)
	if err != nil {
		return err
	}
	defer source.Close()
	demuxer := demux.Demuxer{FindSets: feed.BindSetIndex(ctx, w.service.Index, w.stream, w.account)}
	addFrame := func(frame demux.Frame) error {
		err := w.chargeStep(ctx)
		if err != nil {
			return err
		}
		return w.packager.addFrame(&frame)
	}
	for {
		chunks, readErr := source.ReadChunks(ctx)
		err = w.addChunks(ctx, &demuxer, addFrame, chunks...)
		if err == nil && errors.Is(readErr, io.EOF) {
			err = demuxer.FinishStream(addFrame)
		}
		if err != nil || readErr != nil {
			return cmp.Or(err, readErr)
		}
		if w.hasCaughtUp(ctx, demuxer.GetEndOffset()) {
			w.publishPlaylist(w.packager.listLiveSegments())
		}
	}
}

// waitForSegments returns once the latest broadcast has a segment, which may be incomplete.
func (w *window) waitForSegments(ctx context.Context) (hls.RecentSegments, error) {
	for {
		listCtx, cancel := w.limitStartTime(ctx)
		recent, err := w.service.Index.ListRecentSegments(listCtx, w.stream, windowDuration, func(segments []hls.RecentSegment) bool { return planStart(segments).isComplete })
		cancel()
		if err == nil && len(recent.Segments) == 0 {
			err = w.waitForMark(ctx, recent.CommittedOffset)
			if err == nil {
				continue
			}
		}
		return recent, err
	}
}

func (w *window) limitStartTime(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, startTimeout, protocol.Errorf(protocol.CodeUnavailable, "the last segments of stream %q were not read within %v", w.stream, startTimeout))
}

// waitForMark returns once a chunk at or after from starts a segment.
func (w *window) waitForMark(ctx context.Context, from protocol.Offset) error {
	source, err := w.service.OpenBroadcast(ctx, w.stream, from, read.LatestBroadcast)
	if err != nil {
		return err
	}
	defer source.Close()
	for {
		chunks, err := source.ReadChunks(ctx)
		if slices.ContainsFunc(chunks, func(chunk protocol.Chunk) bool { return startsSegment(chunk.ChunkHeader) }) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// addChunks releases the CPU share before it returns.
func (w *window) addChunks(ctx context.Context, demuxer *demux.Demuxer, visit demux.VisitFunc, chunks ...protocol.Chunk) error {
	defer w.account.Pause()
	for _, chunk := range chunks {
		err := demuxer.AddChunk(chunk, visit)
		w.demuxerBytes = demuxer.CountHeldBytes()
		if err == nil {
			err = w.chargeStep(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadAudioFormat gives a packager that starts in a pause of the audio the format that one with an earlier start has kept.
func (w *window) loadAudioFormat(ctx context.Context) error {
	if w.audio != "" {
		w.packager.latestAudio = w.audio.getFormat()
		return nil
	}
	start, end, err := w.service.Index.FindEarlierAudio(ctx, w.stream, w.packager.first.Mark.Offset)
	if err != nil || start == end {
		return err
	}
	var demuxer demux.Demuxer
	adoptFormat := func(frame demux.Frame) error {
		w.packager.adoptAudioFormat(&frame)
		return w.account.WaitForTurn(ctx)
	}
	for chunk, err := range w.service.Log.ReadRange(ctx, w.stream, start, end) {
		if err == nil {
			err = w.addChunks(ctx, &demuxer, adoptFormat, chunk)
		}
		if protocol.GetCode(err) == protocol.CodeUnavailable && ctx.Err() == nil {
			return nil // Only the summary of that segment was cached. The packager assumes a format.
		}
		if err != nil {
			return err
		}
	}
	defer w.account.Pause()
	return demuxer.Flush(adoptFormat)
}

func (w *window) chargeStep(ctx context.Context) error {
	byteCount := w.packager.trimSegments()
	if byteCount > 2*maxWindowBytes {
		return protocol.Errorf(protocol.CodeBadRequest, "stream %q has a segment of more than %d bytes; shorten its keyframe interval", w.stream, maxWindowBytes)
	}
	return w.account.ChargeStep(ctx, byteCount+w.demuxerBytes)
}

// publishPlaylist wakes the requests only if there is a new part or segment. Each published playlist has a complete segment.
func (w *window) publishPlaylist(segments []segment) {
	playlist := newPlaylist(segments, w.servedOffset, false)
	if playlist.hasCompleteSegment() && !slices.EqualFunc(playlist.segments, w.state.Load().playlist.segments, func(a, b segment) bool {
		return a.Media == b.Media && len(a.parts) == len(b.parts) && a.isComplete == b.isComplete
	}) {
		w.setState(playlist, nil)
	}
}
