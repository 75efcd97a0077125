package api

import (
	"cmp"
	"net/http"

	"github.com/covey-live/baton/protocol"
)

func (s *Server) handlePublish(w http.ResponseWriter, r *http.Request) {
	stream, claims, refusal := s.authorizePublisher(r)
	refusal = cmp.Or(checkParameters(r, protocol.HelloParameter, protocol.JoinParameter), refusal)
	err := s.Ingest.ServeWebSocket(w, r, stream, claims, refusal)
	if err != nil {
		writeError(w, err)
	}
}
