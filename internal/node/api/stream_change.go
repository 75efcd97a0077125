package api

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// streamChange ends or deletes stream, unless a session began after epoch.
type streamChange func(stream string, epoch protocol.Epoch, done func(error))

func (s *Server) handleStreamEpoch(w http.ResponseWriter, r *http.Request) {
	stream, err := s.authorizeAnyAction(r)
	if err != nil {
		writeError(w, err)
		return
	}
	epoch, err := s.readEpoch(r.Context(), stream)
	writeResult(w, protocol.StreamEpoch{Epoch: epoch}, err)
}

func (s *Server) readEpoch(ctx context.Context, stream string) (protocol.Epoch, error) {
	return host.Await(ctx, s.Loop, func(done func(protocol.Epoch, error)) { s.Engine.Ingest.ReadEpoch(stream, done) })
}

func (s *Server) handleEndStream(w http.ResponseWriter, r *http.Request) {
	writeEmptyResult(w, s.changeStream(r, auth.ActionPublish, s.Engine.Ingest.EndStream))
}

func (s *Server) handleDeleteStream(w http.ResponseWriter, r *http.Request) {
	writeEmptyResult(w, s.changeStream(r, auth.ActionAdmin, s.Engine.Ingest.DeleteStream))
}

// changeStream returns once the record that change proposes is chosen.
func (s *Server) changeStream(r *http.Request, action auth.Action, change streamChange) error {
	stream, _, authorizeError := s.authorizeStream(r, action)
	parameter, parameterError := parseIntegerParameter(r, "epoch", 0, 1, math.MaxInt64)
	epoch, err := protocol.Epoch(parameter), cmp.Or(authorizeError, parameterError)
	if err == nil && epoch == 0 {
		// The read fails if the client has closed its connection, as while this node was paused.
		epoch, err = s.readEpoch(r.Context(), stream)
	}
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
