package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// minCutBacklogMilliseconds exceeds what is in flight on a healthy uplink.
const minCutBacklogMilliseconds = 1000

// streamChange ends or deletes stream, unless a session or broadcast began after epoch.
type streamChange func(stream string, epoch protocol.Epoch, done func(error))

func (s *Server) handleStreamEpoch(w http.ResponseWriter, r *http.Request) {
	stream, err := s.authorizeAnyAction(r)
	if err != nil {
		writeError(w, err)
		return
	}
	epoch, err := s.readConditionEpoch(r.Context(), stream)
	writeResult(w, protocol.StreamEpoch{Epoch: epoch}, err)
}

func (s *Server) readConditionEpoch(ctx context.Context, stream string) (protocol.Epoch, error) {
	return host.Await(ctx, s.Loop, func(done func(protocol.Epoch, error)) { s.Engine.ReadConditionEpoch(stream, done) })
}

// getRequestEpoch returns the condition of r. Without one, a delayed copy of r could affect a later broadcast.
func (s *Server) getRequestEpoch(r *http.Request, stream string) (protocol.Epoch, error) {
	if r.URL.Query().Has("epoch") {
		epoch, err := parseIntegerParameter(r, "epoch", 0, 0, math.MaxInt64)
		return cmp.Or(protocol.Epoch(epoch), ingest.ZeroEpoch), err
	}
	epoch, err := s.readConditionEpoch(r.Context(), stream)
	return 0, cmp.Or(err, protocol.Errorf(protocol.CodeBadRequest,
		"parameter epoch is required, so that a delayed request cannot affect a later broadcast: stream %q now has epoch=%d", stream, epoch))
}

func (s *Server) handleEndStream(w http.ResponseWriter, r *http.Request) {
	var backlogMilliseconds atomic.Uint64
	err := s.changeStream(r, auth.ActionPublish, func(stream string, epoch protocol.Epoch, done func(error)) {
		s.readBacklog(stream, func(milliseconds uint64) {
			backlogMilliseconds.Store(milliseconds)
			s.Engine.Ingest.EndStream(stream, epoch, done)
		}, done)
	})
	if err == nil && backlogMilliseconds.Load() >= minCutBacklogMilliseconds {
		w.Header().Set(protocol.CutBacklogHeader, strconv.FormatUint(backlogMilliseconds.Load(), 10))
	}
	writeEmptyResult(w, err)
}

// readBacklog passes 0 to done unless the owner answers with a publisher's report. It runs on the loop.
func (s *Server) readBacklog(stream string, done func(milliseconds uint64), fail func(error)) {
	s.Engine.Ingest.ReadHighestRecord(stream, func(highest record.Record, err error) {
		if err != nil {
			fail(err)
			return
		}
		s.Engine.Ingest.ReadBacklog(stream, highest, done)
	})
}

func (s *Server) handleDeleteStream(w http.ResponseWriter, r *http.Request) {
	writeEmptyResult(w, s.changeStream(r, auth.ActionAdmin, s.Engine.Ingest.DeleteStream))
}

// changeStream returns once the record that change proposes is chosen.
func (s *Server) changeStream(r *http.Request, action auth.Action, change streamChange) error {
	stream, _, err := s.authorizeStream(r, action)
	if err != nil {
		return err
	}
	epoch, err := s.getRequestEpoch(r, stream)
	if err != nil {
		return err
	}
	_, err = host.Await(r.Context(), s.Loop, func(done func(struct{}, error)) {
		change(stream, epoch, func(err error) { done(struct{}{}, err) })
	})
	return explainChangeError(err)
}

// explainChangeError returns the error of a change that has begun. Only a refusal proves that it had no effect.
func explainChangeError(err error) error {
	if protocol.GetCode(err).IsRetryable() {
		return protocol.MarkOutcomeUnknown(err)
	}
	return err
}
