// Package hls presents the committed log of an MPEG-TS stream as HTTP Live Streaming (RFC 8216).
//
// Invariants:
//   - A playlist is a function of the committed log and the time, so all nodes serve the same one.
//   - A media segment starts at a keyframe or split chunk, and ends at the next flagged chunk or at
//     the end of an ended stream. Once listed, its bounds, duration and frames never change.
//   - Its media and discontinuity sequence numbers count flagged chunks from offset 0, so neither
//     a trim nor a new session renumbers it.
//   - A live playlist reads only the chunk headers of its window and the targetLookback before it.
package hls

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxLiveLogSegments bounds the search for the live window, which covers that many reconnects.
	maxLiveLogSegments = 256
	// buildTimeout limits one attempt. The next one finds the scanned log segments cached.
	buildTimeout = 20 * time.Second
	// Chromium's own player fails to join an open playlist with fewer than minJoinSegments.
	minJoinSegments = 3
	// startTimeout is how long a request waits for those. hls.js cancels a request after 20 s. A request
	// that has some segments stops waiting once the stream has not grown for startIdleTimeout.
	startTimeout      = 15 * time.Second
	startIdleTimeout  = 3 * time.Second
	startPollInterval = 200 * time.Millisecond
	// maxReplayBuilds bounds the indexes that builds hold. replayCPUFraction is their share of the CPUs.
	maxReplayBuilds   = 32
	replayCPUFraction = 0.25
	// maxUnbudgetedMarks take about a millisecond. A live playlist with more counts as a replay for the CPUs.
	maxUnbudgetedMarks = 1 << 14
)

var errTooManyReplays = protocol.Errorf(protocol.CodeOverloaded, "the node is sending %d bytes of replay playlists, which is its limit", maxTextBytes)

// Log is the part of logreader.Reader that HLS uses.
type Log interface {
	GetTime() time.Time
	ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error)
	ListSealedSegments(ctx context.Context, snapshot read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error)
	FindBroadcast(ctx context.Context, snapshot read.Snapshot, offset protocol.Offset) (record.Broadcast, error)
	FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error)
	ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error]
}

// Service builds playlists and media segments. It is safe for concurrent use.
type Service struct {
	log     Log
	indexer *indexer
	calls   singleflight.Group

	buildCount              atomic.Uint64
	pages                   *cache[pageKey, []byte]
	replayBuilds, replayCPU *budget.Budget
	reservations            reservations

	snapshots       *cache[string, recentSnapshot]
	discontinuities *cache[discontinuityKey, protocol.Offset]
	formats         *cache[discontinuityKey, bool]
	summaries       *cache[byteRange, *frameSummary]
	groups          *cache[groupKey, []mpegts.Picture]
	absentTracks    *cache[trackKey, struct{}]
	contents        *cache[byteRange, *Content]
	contentMemory   *budget.Budget
	// minEpoch is that of the snapshots from which the caches were filled.
	minEpoch atomic.Uint64
}

// NewService returns a service with empty caches.
func NewService(log Log) *Service {
	const smallCacheBytes = 16 << 20
	return &Service{
		log:             log,
		indexer:         newIndexer(log),
		pages:           newCache[pageKey, []byte](maxTextBytes),
		replayBuilds:    budget.New("replay playlists", maxReplayBuilds),
		replayCPU:       budget.NewCPUShare("replay playlists", replayCPUFraction),
		reservations:    reservations{memory: budget.New("replay playlists", maxTextBytes), bySelection: map[Selection]*reservation{}},
		snapshots:       newCache[string, recentSnapshot](smallCacheBytes),
		discontinuities: newCache[discontinuityKey, protocol.Offset](smallCacheBytes),
		formats:         newCache[discontinuityKey, bool](maxFormatCacheBytes),
		summaries:       newCache[byteRange, *frameSummary](smallCacheBytes),
		groups:          newCache[groupKey, []mpegts.Picture](maxGroupCacheBytes),
		absentTracks:    newCache[trackKey, struct{}](smallCacheBytes),
		contents:        newCache[byteRange, *Content](smallCacheBytes),
		contentMemory:   budget.New("media segments", maxLoadedBytes),
	}
}

func (s *Service) clearCaches() {
	for _, cached := range []interface{ clearEntries() }{s.indexer.cache, s.pages, s.snapshots, s.discontinuities, s.formats, s.summaries, s.groups, s.absentTracks, s.contents} {
		cached.clearEntries()
	}
}

// shareCall runs call once for all concurrent callers with key. It outlives a cancellation of ctx.
func shareCall[K any, V any](ctx context.Context, calls *singleflight.Group, key K, call func(context.Context) (V, error)) (value V, err error) {
	results := calls.DoChan(fmt.Sprintf("%#v", key), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), buildTimeout)
		defer cancel()
		return call(ctx)
	})
	select {
	case result := <-results:
		return result.Val.(V), result.Err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// build is one result of buildPlaylist.
type build struct {
	number   uint64
	playlist *Playlist
	// isStarting reports that a publisher is sending the first minJoinSegments.
	isStarting      bool
	committedOffset protocol.Offset
	// unscannedEnd is the offset down to which a replay was scanned before it timed out, or else 0.
	unscannedEnd protocol.Offset
	// unprobedCount is that of the source if a replay timed out after its scan, or else 0.
	unprobedCount int
}

// BuildPlaylist returns a playlist that reflects everything acked before the call. It is therefore
// never behind one that another node returned earlier. formatURL must be the same for concurrent calls.
//
// It waits for the first segments of a live stream, which set the target duration. If there is
// none, the error names the cause. It waits for a replay for as long as each attempt scans more of it.
func (s *Service) BuildPlaylist(ctx context.Context, selection Selection, formatURL URLFormatter) (*Playlist, error) {
	if selection.Kind == Live {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, buildTimeout)
		defer cancel()
	}
	unscannedEnd, committedOffset, grownAt := read.NoEnd, protocol.Offset(0), time.Now()
	unprobedCount := math.MaxInt
	for earlierCount, deadline := s.buildCount.Load(), time.Now().Add(startTimeout); ctx.Err() == nil; {
		result, err := shareCall(ctx, &s.calls, selection, func(ctx context.Context) (build, error) { return s.buildPlaylist(ctx, selection, formatURL) })
		if result.committedOffset > committedOffset {
			committedOffset, grownAt = result.committedOffset, time.Now()
		}
		switch isIdle := result.playlist != nil && time.Since(grownAt) >= startIdleTimeout; {
		case result.number <= earlierCount:
		case result.isStarting && !isIdle && time.Now().Before(deadline):
			time.Sleep(startPollInterval)
		case result.unscannedEnd != 0 && result.unscannedEnd < unscannedEnd:
			unscannedEnd = result.unscannedEnd
		case result.unprobedCount != 0 && result.unprobedCount < unprobedCount:
			unprobedCount = result.unprobedCount
		default:
			return result.playlist, err
		}
	}
	return nil, context.Cause(ctx)
}

func (s *Service) buildPlaylist(ctx context.Context, selection Selection, formatURL URLFormatter) (build, error) {
	number := s.buildCount.Add(1)
	snapshot, err := s.resolveSnapshot(ctx, selection.Stream)
	for err == nil {
		result, buildErr := s.buildFromSnapshot(ctx, snapshot, selection, formatURL)
		// Retention may remove a log segment before it is scanned.
		previousStart := snapshot.Record.StartOffset
		if protocol.GetCode(buildErr) == protocol.CodeUnavailable && !result.isStarting {
			snapshot, err = s.resolveSnapshot(ctx, selection.Stream)
		}
		result.number = number
		if snapshot.Record.StartOffset <= previousStart {
			return result, buildErr
		}
	}
	return build{number: number}, err
}

func (s *Service) buildFromSnapshot(ctx context.Context, snapshot read.Snapshot, selection Selection, formatURL URLFormatter) (result build, err error) {
	source := newPlaylistSource(snapshot, selection)
	result.committedOffset = snapshot.CommittedOffset
	if source.end <= snapshot.Record.StartOffset {
		return result, source.newTrimmedError()
	}
	last, err := s.indexer.findIndex(ctx, snapshot, source.end)
	if err != nil {
		return result, err
	}
	source.parts = []index{last}
	playlist, addSegments := &Playlist{kind: selection.Kind, isEnded: source.isEnded()}, s.addLiveSegments
	if selection.Kind == Replay {
		addSegments = s.addReplaySegments
	}
	addErr := addSegments(ctx, playlist, source, formatURL)
	if addErr != nil {
		if errors.Is(addErr, context.DeadlineExceeded) && selection.Kind == Replay && len(source.parts) > 1 && !source.hasAllSegments() {
			result.unscannedEnd = source.parts[0].start
		}
		if errors.Is(addErr, context.DeadlineExceeded) {
			result.unprobedCount = source.unprobedCount
		}
		return result, addErr
	}
	if len(playlist.pages) == 0 {
		result.isStarting, err = source.explainEmptyPlaylist()
		return result, err
	}
	result.playlist = playlist
	result.isStarting = !playlist.isEnded && playlist.segmentCount < minJoinSegments && snapshot.GetState() == protocol.StreamLive
	return result, nil
}

func (s *Service) addLiveSegments(ctx context.Context, playlist *Playlist, source *playlistSource, formatURL URLFormatter) error {
	for extendErr := error(nil); ; {
		segments, err := s.listLastSegments(ctx, source)
		if err != nil {
			return err
		}
		window := findLiveWindow(segments)
		// Earlier segments only raise the target duration, which is not worth a failure while they are unreadable.
		isSufficient := window.startIndex > 0 && protocol.GetCode(extendErr) == protocol.CodeUnavailable
		if window.isComplete || isSufficient || source.hasAllSegments() || len(source.parts) >= maxLiveLogSegments {
			return s.addLiveWindow(ctx, playlist, source, segments, window, formatURL)
		}
		if extendErr != nil {
			return extendErr
		}
		// Geometric growth keeps both the round trips and the unneeded scans low.
		source.parts, extendErr = s.indexer.extendBackward(ctx, source.snapshot, source.parts, source.start, min(4*len(source.parts), maxLiveLogSegments))
	}
}

func (s *Service) addLiveWindow(ctx context.Context, playlist *Playlist, source *playlistSource, segments []Segment, window liveWindow, formatURL URLFormatter) error {
	omitLiveOverlaps(segments, window.startIndex)
	candidates := slices.Values(segments[window.startIndex:])
	listed, err := s.selectMPEGTS(ctx, source.selection, candidates, source.findRuns(candidates))
	if err != nil || len(segments) == 0 {
		return err
	}
	playlist.longestDuration = window.longestDuration
	s.addSegments(playlist, source.selection, listed, formatURL)
	return nil
}

// listLastSegments returns the segments of source that can affect its live window.
func (s *Service) listLastSegments(ctx context.Context, source *playlistSource) (segments []Segment, err error) {
	if source.countMarks() > maxUnbudgetedMarks {
		release, err := s.replayCPU.AcquireSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	for segment := range source.listSegments() {
		if len(segments) == 2*maxWindowInputSegments {
			segments = slices.Delete(segments, 0, maxWindowInputSegments)
		}
		segments = append(segments, segment)
	}
	return segments, nil
}

func (s *Service) addReplaySegments(ctx context.Context, playlist *Playlist, source *playlistSource, formatURL URLFormatter) error {
	releaseBuild, err := s.replayBuilds.AcquireSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseBuild()
	if !source.hasAllSegments() {
		source.parts, err = s.indexer.extendBackward(ctx, source.snapshot, source.parts, source.start, math.MaxInt)
		if err != nil {
			return err
		}
	}
	releaseCPU, err := s.replayCPU.AcquireSlot(ctx)
	if err != nil {
		return err
	}
	runs := source.findRuns(source.listSegments())
	releaseCPU()
	listed, err := s.selectMPEGTS(ctx, source.selection, source.listSegments(), runs)
	if err != nil {
		source.unprobedCount = s.countUnprobedRuns(source.snapshot.Stream, runs)
		return err
	}
	releaseCPU, err = s.replayCPU.AcquireSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseCPU()
	s.addSegments(playlist, source.selection, omitReplayOverlaps(listed), formatURL)
	return nil
}
