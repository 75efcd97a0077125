// Package ingestserver is the server side of the ingest protocol of docs/protocol.md. It applies an
// encoder's frames to a publish.Connection, and reports that connection's status in frames.
package ingestserver

import (
	"context"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/internal/serverkit/proxy"
)

// Server holds what the connections share. Its exported fields do not change once it serves one.
type Server struct {
	Loop      *host.Loop
	Engine    *engine.Engine
	Keyring   *auth.Keyring
	Publisher *publish.Service
	// ForwardedForSources may set X-Forwarded-For.
	ForwardedForSources proxy.Sources

	attempts attemptRegistry
}

// checkStreamKey checks a key that no takeover will check, unless it has checkedGeneration.
func (s *Server) checkStreamKey(ctx context.Context, stream string, generation, checkedGeneration uint64) error {
	if generation == 0 || generation == checkedGeneration {
		return nil
	}
	_, err := host.Await(ctx, s.Loop, func(done func(struct{}, error)) {
		s.Engine.Ingest.CheckKey(stream, generation, func(err error) { done(struct{}{}, err) })
	})
	return err
}
