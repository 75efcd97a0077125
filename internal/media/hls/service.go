// Package hls presents the committed log of an MPEG-TS stream as HTTP Live Streaming (RFC 8216).
//
// Invariants:
//   - A playlist is a function of the committed log, so all nodes serve the same one.
//   - A media segment starts at a keyframe or split chunk, and ends at the next flagged chunk or at
//     the end of an ended stream. Once listed, it never changes.
//   - The target duration of a playlist URL never changes.
//   - Its media and discontinuity sequence numbers count flagged chunks from offset 0, so neither
//     a trim nor a new session renumbers it.
//   - A live playlist reads only the chunk headers of the log segments that its window overlaps.
package hls

import (
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxLiveLogSegments bounds the search for the live window, which covers that many reconnects.
	maxLiveLogSegments = 256
	// replayPageSize is the number of log segments that a replay lists at once.
	replayPageSize = 512
	// buildTimeout ends before the reply times out. A retry finds the scanned log segments cached.
	buildTimeout = 20 * time.Second
)

// Log is the part of logreader.Reader that HLS uses.
type Log interface {
	ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error)
	ListSealedSegments(ctx context.Context, snapshot read.Snapshot, before protocol.Offset, maxCount int) ([]record.Descriptor, error)
	FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error)
	ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error]
}

// Service builds playlists. It is safe for concurrent use.
type Service struct {
	log     Log
	indexer *indexer
	builds  singleflight.Group
}

// NewService returns a service with empty caches.
func NewService(log Log) *Service { return &Service{log: log, indexer: newIndexer(log)} }

// BuildPlaylist returns a playlist that reflects everything acked before the call. It is therefore
// never behind one that another node returned earlier.
func (s *Service) BuildPlaylist(ctx context.Context, stream string, kind Kind) (Playlist, error) {
	deadline := time.Now().Add(buildTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	snapshot, err := s.log.ResolveSnapshot(ctx, stream)
	if err != nil {
		return Playlist{}, err
	}
	key := fmt.Sprintln(stream, kind, snapshot.Record.Revision, snapshot.CommittedOffset)
	playlist, err, _ := s.builds.Do(key, func() (any, error) {
		// Other requests share this build, so it outlives a cancellation of ctx.
		buildContext, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
		if kind == Replay {
			return s.buildReplayPlaylist(buildContext, snapshot)
		}
		return s.buildLivePlaylist(buildContext, snapshot)
	})
	return playlist.(Playlist), err
}

func (s *Service) buildLivePlaylist(ctx context.Context, snapshot read.Snapshot) (Playlist, error) {
	suffix, err := s.indexer.indexOpenSegment(ctx, snapshot)
	for err == nil {
		playlist := newPlaylist(snapshot, suffix)
		windowStart, isComplete := findLiveWindow(playlist.Segments)
		if isComplete || suffix.hasAllSegments(snapshot) || suffix.sealedCount >= maxLiveLogSegments {
			playlist.Segments = playlist.Segments[windowStart:]
			return playlist, nil
		}
		// Doubling keeps both the round trips and the unneeded scans low.
		count := min(suffix.sealedCount+1, maxLiveLogSegments-suffix.sealedCount)
		suffix, err = s.indexer.extendBackward(ctx, snapshot, suffix, count)
	}
	return Playlist{}, err
}

func (s *Service) buildReplayPlaylist(ctx context.Context, snapshot read.Snapshot) (Playlist, error) {
	suffix, err := s.indexer.indexOpenSegment(ctx, snapshot)
	for err == nil && !suffix.hasAllSegments(snapshot) {
		suffix, err = s.indexer.extendBackward(ctx, snapshot, suffix, replayPageSize)
	}
	if err != nil {
		return Playlist{}, err
	}
	playlist := newPlaylist(snapshot, suffix)
	playlist.kind = Replay
	return playlist, nil
}
