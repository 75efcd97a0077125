package ingestserver

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

// subprotocols is in order of preference.
var subprotocols = []string{protocol.SubprotocolV2, protocol.Subprotocol}

var errSubprotocol = protocol.Errorf(protocol.CodeBadRequest, "expected a WebSocket upgrade that offers the subprotocol %s", protocol.Subprotocol)

// ServeWebSocket serves an encoder that claims authorizes to publish stream, unless refusal is set. It upgrades even
// a request that it refuses, because a browser cannot read the body of a failed upgrade. It returns an error
// only for a request that is no upgrade, to which the caller must reply.
func (s *Server) ServeWebSocket(w http.ResponseWriter, r *http.Request, stream string, claims auth.Claims, refusal error) error {
	if !offersSubprotocol(r) {
		return cmp.Or(refusal, errSubprotocol)
	}
	var firstFrame protocol.Frame
	if refusal == nil {
		firstFrame, refusal = parsePipelinedFrame(r)
	}
	hijacker := &encoderHijacker{ResponseWriter: w}
	// Any origin may connect, for the reason given at allowAnyOrigin.
	socket, err := websocket.Accept(hijacker, r, &websocket.AcceptOptions{Subprotocols: subprotocols, InsecureSkipVerify: true})
	if err != nil {
		return nil // Accept has replied.
	}
	socket.SetReadLimit(-1) // protocol.ReadFrame has a limit for each frame type.
	s.serveEncoder(r.Context(), encoderRequest{
		stream: stream, claims: claims, refusal: refusal, firstFrame: firstFrame, address: s.ForwardedForSources.GetClientAddress(r),
		socket: &webSocket{socket}, conn: &hijacker.conn, isV2: socket.Subprotocol() == protocol.SubprotocolV2,
	})
	return nil
}

func offersSubprotocol(r *http.Request) bool {
	for offer := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		if slices.Contains(subprotocols, strings.TrimSpace(offer)) {
			return true
		}
	}
	return false
}

// parsePipelinedFrame returns nil if the request carries neither a Hello nor a Join.
func parsePipelinedFrame(r *http.Request) (protocol.Frame, error) {
	query := r.URL.Query()
	parameter, frame := protocol.HelloParameter, protocol.Frame(&protocol.Hello{})
	if query.Has(protocol.JoinParameter) {
		if query.Has(parameter) {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "query parameters %q and %q exclude each other", parameter, protocol.JoinParameter)
		}
		parameter, frame = protocol.JoinParameter, &protocol.Join{}
	}
	body := query.Get(parameter)
	if body == "" {
		return nil, nil
	}
	err := json.Unmarshal([]byte(body), frame)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformedFrame, "query parameter %q is not a valid JSON body: %.200v", parameter, err)
	}
	return frame, nil
}
