// Package llhls serves the last seconds of a broadcast as Low-Latency HLS, in fragmented MP4.
//
// Invariants:
//   - Segments have the bounds and numbers of those of package hls.
//   - The playlist is a function of the committed log, wherever a node has started to package it.
//   - The bytes of a file are a function of its name and the committed log, so no two nodes serve different ones.
//   - A node packages a stream once, however many viewers it has, and only while it has any.
//     It does so again for each other audio format that other nodes have listed in a pause.
package llhls

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// A window has at least windowDuration, unless that exceeds maxWindowBytes or maxWindowSegments.
	windowDuration    = 8 * time.Second
	maxWindowBytes    = 96 << 20
	maxWindowSegments = 64
	// startTimeout limits the wait for the first complete segment. hls.js cancels a request after 20 s.
	startTimeout = 15 * time.Second
	// joinTimeout limits the further wait for the first parts of the second segment, which take 0.8 s.
	joinTimeout = 1500 * time.Millisecond
	// maxReloadTimeout limits a blocking reload while the stream advances. It is below the time that a reply has.
	maxReloadTimeout = 25 * time.Second
	// idleTimeout, after the last request, stops the packaging of a stream. It exceeds every wait for one playlist.
	idleTimeout = startTimeout + 5*time.Second
	// endedTimeout is how long the window of an ended broadcast hides a deletion or the next broadcast.
	endedTimeout = 2 * time.Second
	// endListDelay is the part of endedTimeout in which players load the last parts.
	endListDelay = time.Second
)

// Log is the part of logreader.Reader that the service uses.
type Log interface {
	ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error)
	ReadRange(ctx context.Context, stream string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error]
}

// Index is the part of hls.Service that the service uses.
type Index interface {
	feed.SetIndex
	ListRecentSegments(ctx context.Context, stream string, minDuration time.Duration, isComplete func([]hls.RecentSegment) bool) (hls.RecentSegments, error)
	FindEarlierAudio(ctx context.Context, stream string, offset protocol.Offset) (start, end protocol.Offset, err error)
}

// Config holds the dependencies of a Service.
type Config struct {
	// OpenBroadcast follows the log from offset from to the end of the broadcast that holds broadcastOffset, which may be read.LatestBroadcast.
	OpenBroadcast func(ctx context.Context, stream string, from, broadcastOffset protocol.Offset) (feed.Source, error)
	Budget        *feed.Budget
	Log           Log
	Index         Index
}

// Position is the target of a blocking reload: _HLS_msn, and _HLS_part if HasPart.
type Position struct {
	Segment, Part uint64
	HasPart       bool
}

// Service is safe for concurrent use.
type Service struct {
	Config
	ctx     context.Context
	cancel  context.CancelCauseFunc
	runners sync.WaitGroup

	mutex   sync.Mutex
	windows map[windowKey]*window
}

// NewService returns a service that packages no stream yet. The caller must call Close.
func NewService(config Config) *Service {
	s := &Service{Config: config, windows: map[windowKey]*window{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// Close fails every request, and waits until the logs are closed.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel(protocol.Errorf(protocol.CodeDraining, "the node is stopping"))
	s.mutex.Unlock()
	s.runners.Wait()
}

// GetPlaylist waits for the first complete segment, and then for position, or without one until a player can join.
//
// Once the playlist has not changed for 0.6 target durations, it returns that without position, where the
// specification has an error after 3. hls.js cancels the request after 0.8, and stops after three failures.
func (s *Service) GetPlaylist(ctx context.Context, stream string, position *Position) (*Playlist, error) {
	startTime := time.Now()
	w, playlist, err := s.openWindow(ctx, windowKey{stream: stream})
	if err != nil {
		return playlist, err
	}
	if position == nil {
		return w.waitForPlaylist(ctx, joinTimeout, (*Playlist).isJoinable)
	}
	// This node may be behind the one that has served the previous playlist, as during a backlog.
	isInRange := func(playlist *Playlist) bool {
		return playlist.isEnded || position.Segment <= playlist.getLastSegment().Media+2
	}
	playlist, err = w.waitForPlaylist(ctx, playlist.getPauseTimeout(), isInRange)
	if err == nil && !isInRange(playlist) {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "_HLS_msn=%d is more than 2 above the last segment, which is %d", position.Segment, playlist.getLastSegment().Media)
	}
	for previous := (*Playlist)(nil); err == nil && playlist != previous && !playlist.HasPosition(*position); {
		if timeout := min(3*playlist.getTargetDuration(), maxReloadTimeout); time.Since(startTime) > timeout {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "stream %q has not reached _HLS_msn=%d within %v", stream, position.Segment, timeout)
		}
		s.renewWindow(w)
		previous = playlist
		playlist, err = w.waitForPlaylist(ctx, playlist.getPauseTimeout(), func(next *Playlist) bool { return next != previous })
	}
	return playlist, err
}

func (p *Playlist) getPauseTimeout() time.Duration {
	return min(p.getTargetDuration()*6/10, startTimeout)
}

// GetFile returns the pieces of file, which the caller must not modify. It waits for a part that a preload hint names.
func (s *Service) GetFile(ctx context.Context, stream string, file File) (pieces [][]byte, err error) {
	pieces, result, err := s.waitForFile(ctx, windowKey{stream: stream}, file)
	if result == fileHasOtherAudio {
		pieces, result, err = s.waitForFile(ctx, windowKey{stream, file.Audio}, file)
	}
	switch {
	case err != nil || result == fileFound:
		return pieces, err
	case result == filePending:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "stream %q has not reached %s", stream, file)
	case result == fileAbsent:
		return nil, protocol.Errorf(protocol.CodeNotFound, "%s is not in the live window of stream %q: load the playlist again", file, stream)
	default:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "%s of stream %q depends on frames that this node lacks, or was listed by another release: ask the node that listed it", file, stream)
	}
}

func (s *Service) waitForFile(ctx context.Context, key windowKey, file File) (pieces [][]byte, result availability, err error) {
	w, playlist, err := s.openWindow(ctx, key)
	if err != nil {
		return nil, fileAbsent, err
	}
	if file.Kind == InitFile && key.audio == "" && !playlist.hasAudio(file.Audio) {
		return nil, fileHasOtherAudio, nil
	}
	_, err = w.waitForPlaylist(ctx, min(3*playlist.getTargetDuration(), startTimeout), func(playlist *Playlist) bool {
		pieces, result = playlist.findFile(file)
		return result != filePending
	})
	return pieces, result, err
}

func (s *Service) openWindow(ctx context.Context, key windowKey) (*window, *Playlist, error) {
	w, err := s.findWindow(key, budget.GetTenant(ctx))
	if err != nil {
		return nil, nil, err
	}
	playlist, err := w.waitForPlaylist(ctx, startTimeout, func(playlist *Playlist) bool { return playlist.hasCompleteSegment() || playlist.isEnded })
	if err == nil && !playlist.hasCompleteSegment() {
		code := protocol.CodeUnavailable
		if playlist.isEnded {
			code = protocol.CodeBadRequest
		}
		err = protocol.Errorf(code, "the latest broadcast of stream %q has no complete HLS segment: one needs MPEG-TS with keyframe flags, and ends at the next keyframe", key.stream)
	}
	return w, playlist, err
}

func (s *Service) findWindow(key windowKey, tenant string) (*window, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w, found := s.windows[key]
	if !found {
		if s.ctx.Err() != nil {
			return nil, context.Cause(s.ctx)
		}
		err := s.Budget.CheckAdmission(tenant)
		if err != nil {
			return nil, err
		}
		w = newWindow(s, key)
		s.windows[key] = w
		ctx, cancel := context.WithCancelCause(budget.WithTenant(s.ctx, tenant))
		w.idleTimer = time.AfterFunc(idleTimeout, func() { s.stopIfIdle(w, cancel) })
		s.runners.Go(func() {
			defer cancel(nil)
			w.run(ctx)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.removeWindow(w)
		})
	}
	w.requestTime = time.Now()
	return w, nil
}

func (s *Service) renewWindow(w *window) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.requestTime = time.Now()
}

// stopIfIdle removes w if no request can still be waiting for it, and otherwise schedules the next check.
func (s *Service) stopIfIdle(w *window, cancel context.CancelCauseFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remaining := idleTimeout - time.Since(w.requestTime); remaining > 0 {
		w.idleTimer.Reset(remaining)
		return
	}
	s.removeWindow(w)
	cancel(errIdle)
}

// removeWindow keeps a newer window of the stream. It requires the mutex.
func (s *Service) removeWindow(w *window) {
	w.idleTimer.Stop()
	if s.windows[w.windowKey] == w {
		delete(s.windows, w.windowKey)
	}
}
