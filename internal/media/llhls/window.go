package llhls

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
)

// checkInterval is how often a window without new frames checks whether it still has viewers.
const checkInterval = 500 * time.Millisecond

var errIdle = protocol.Errorf(protocol.CodeUnavailable, "the stream had no viewer for %v", idleTimeout)

var errHistoryComplete = errors.New("the frames before those of the feed were read")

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
	// requestTime requires the mutex of service.
	requestTime time.Time

	account  *feed.Account
	packager *packager
	// historyBytes is the memory of the demultiplexer of visitHistory.
	historyBytes int
	// hasLiveFrame is set once packager has a frame of the feed.
	hasLiveFrame bool
	// listedOffset excludes a first segment that only supplies the state for the next one.
	listedOffset protocol.Offset
	// liveOffset was committed at the start. A playlist that ends before it would put its viewers behind.
	liveOffset protocol.Offset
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
	err := w.followStream(ctx)
	if feed.IsEnd(err) && w.packager != nil {
		w.packager.finish(errors.Is(err, io.EOF))
		err = cmp.Or(w.packager.err, err)
	}
	w.account.Pause()
	if errors.Is(err, feed.ErrOverrun) {
		err = protocol.Errorf(protocol.CodeUnavailable, "the node fell behind stream %q", w.stream)
	}
	if !feed.IsEnd(err) {
		w.setState(nil, err)
		return
	}
	var segments []segment
	if w.packager != nil {
		segments = w.selectListed(slices.Clone(w.packager.segments))
	}
	w.publishEnd(ctx, segments)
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
		w.setState(&Playlist{segments: live}, nil)
		select {
		case <-time.After(endListDelay):
		case <-ctx.Done():
		}
	}
	w.setState(&Playlist{segments: segments, isEnded: true}, nil)
	select {
	case <-expiry:
	case <-ctx.Done():
	}
}

func (w *window) followStream(ctx context.Context) error {
	subscription, release, err := w.service.Hub.Subscribe(ctx, w.stream)
	if err != nil {
		return err
	}
	defer release()
	if subscription.SourceOffset != nil { // In a pause of the stream, the feed may have no frame to show its offset.
		err := w.loadHistory(ctx, *subscription.SourceOffset)
		if err != nil {
			return err
		}
	}
	for !w.service.removeIfIdle(w) {
		w.account.Pause()
		frames, err := subscription.ReadOriginals(ctx, time.After(checkInterval))
		if err == nil {
			err = w.addLiveFrames(ctx, frames)
		}
		if err != nil {
			return err
		}
		if w.packager != nil && (len(frames) == 0 || subscription.GetReadOffset() >= w.liveOffset) {
			w.publishPlaylist()
		}
	}
	return errIdle
}

func (w *window) addLiveFrames(ctx context.Context, frames []*demux.Frame) error {
	for _, frame := range frames {
		if w.packager == nil && frame.HasMark(protocol.FlagKeyframe|protocol.FlagSplit) {
			err := w.loadHistory(ctx, frame.Marks[0].Offset)
			if err != nil {
				return err
			}
		}
		if w.packager == nil {
			continue
		}
		if !w.hasLiveFrame && len(frame.Marks) == 0 && (w.packager.isOpen() || w.packager.next != nil) {
			return protocol.Errorf(protocol.CodeUnavailable, "stream %q has no keyframe since its last discontinuity", w.stream)
		}
		w.hasLiveFrame = true
		err := w.addFrame(ctx, frame)
		if err != nil {
			return err
		}
	}
	return w.chargeStep(ctx)
}

func (w *window) addFrame(ctx context.Context, frame *demux.Frame) error {
	err := w.chargeStep(ctx)
	if err != nil {
		return err
	}
	return w.packager.addFrame(frame)
}

// loadHistory packages the segments before feedOffset, at which the frames of the feed start.
// It creates no packager if the broadcast has no segment yet.
func (w *window) loadHistory(ctx context.Context, feedOffset protocol.Offset) error {
	w.account.Pause()
	windowCtx := ctx
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, protocol.Errorf(protocol.CodeUnavailable, "the last segments of stream %q were not read within %v", w.stream, startTimeout))
	defer cancel()
	recent, err := w.service.Index.ListRecentSegments(ctx, w.stream, feedOffset, windowDuration+minTargetDuration)
	if err != nil || len(recent.Segments) == 0 {
		return err
	}
	first := recent.Segments[0]
	w.packager, w.listedOffset, w.liveOffset = &packager{first: first, chargePart: func() error { return w.chargeStep(windowCtx) }}, first.Start, recent.CommittedOffset
	if !recent.HasFirst && len(recent.Segments) > 2 {
		w.listedOffset++
	}
	err = w.loadAudioFormat(ctx)
	if err != nil || first.Start >= feedOffset {
		return err
	}
	// A frame that starts before feedOffset may end after it.
	err = w.visitHistory(ctx, first.Start, recent.CommittedOffset, func(frame demux.Frame) error { return w.addEarlierFrame(ctx, &frame, feedOffset) })
	if errors.Is(err, errHistoryComplete) {
		return nil
	}
	return err
}

// visitHistory passes the frames of the chunks [start, end) to visit.
func (w *window) visitHistory(ctx context.Context, start, end protocol.Offset, visit demux.VisitFunc) error {
	var demuxer demux.Demuxer
	defer func() { w.historyBytes = 0 }()
	defer w.account.Pause()
	for chunk, err := range w.service.Log.ReadRange(ctx, w.stream, start, end) {
		w.historyBytes = demuxer.CountHeldBytes()
		if err == nil {
			err = w.chargeStep(ctx)
		}
		if err == nil {
			err = demuxer.AddChunk(chunk, visit)
		}
		if err != nil {
			return err
		}
		w.account.Pause()
	}
	return demuxer.Flush(visit)
}

// loadAudioFormat gives a packager that starts in a pause of the audio the format that one with an earlier start has kept.
func (w *window) loadAudioFormat(ctx context.Context) error {
	if w.audio != "" {
		w.packager.latestFormats[demux.FirstAudioTrack] = w.audio.getFormat()
		return nil
	}
	start, end, err := w.service.Index.FindEarlierAudio(ctx, w.stream, w.packager.first.Start)
	if err != nil || start == end {
		return err
	}
	err = w.visitHistory(ctx, start, end, func(frame demux.Frame) error {
		w.packager.adoptAudioFormat(&frame)
		return w.account.WaitForTurn(ctx)
	})
	if protocol.GetCode(err) == protocol.CodeUnavailable && ctx.Err() == nil {
		return nil // Only the summary of that segment was cached. The packager assumes a format.
	}
	return err
}

// addEarlierFrame returns errHistoryComplete at the first frame of the feed.
func (w *window) addEarlierFrame(ctx context.Context, frame *demux.Frame, feedOffset protocol.Offset) error {
	index := slices.IndexFunc(frame.Marks, func(mark protocol.ChunkHeader) bool { return mark.Offset >= feedOffset })
	if index < 0 {
		return w.addFrame(ctx, frame)
	}
	for _, mark := range frame.Marks[:index] {
		w.packager.addMark(mark)
	}
	return errHistoryComplete
}

func (w *window) chargeStep(ctx context.Context) error {
	if w.packager == nil {
		return nil
	}
	byteCount := w.packager.trimSegments()
	if byteCount > 2*maxWindowBytes {
		return protocol.Errorf(protocol.CodeBadRequest, "stream %q has a segment of more than %d bytes; shorten its keyframe interval", w.stream, maxWindowBytes)
	}
	return w.account.ChargeStep(ctx, byteCount+w.historyBytes)
}

// selectListed modifies segments.
func (w *window) selectListed(segments []segment) []segment {
	return slices.DeleteFunc(segments, func(listed segment) bool { return listed.mark.Offset < w.listedOffset })
}

// publishPlaylist wakes the requests only if there is a new part or segment.
func (w *window) publishPlaylist() {
	segments, previous := w.selectListed(w.packager.listLiveSegments()), w.state.Load().playlist.segments
	if !slices.EqualFunc(segments, previous, func(a, b segment) bool {
		return a.Media == b.Media && len(a.parts) == len(b.parts) && a.isComplete == b.isComplete
	}) {
		w.setState(&Playlist{segments: segments}, nil)
	}
}
