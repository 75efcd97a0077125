package ingestserver

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/serverkit/proxy"
	"github.com/covey-live/baton/protocol"
)

// openTimeout limits the time for which a connection without a token holds its receive window. Open
// is in the encoder's first packet after the handshake.
const openTimeout = 3 * time.Second

var errNotOpen = protocol.Errorf(protocol.CodeBadRequest, "the first frame on QUIC must be Open")

// ServeQUIC serves the ingest protocol on a connection from package quicsocket, until that or ctx ends.
func (s *Server) ServeQUIC(ctx context.Context, accepted net.Conn) {
	defer accepted.Close()
	conn := &encoderConn{Conn: accepted}
	socket := &quicSocket{conn: conn}
	timer := time.AfterFunc(openTimeout, conn.interrupt)
	open, refusal := readOpen(socket)
	isStopped := timer.Stop()
	hasFailed := !isStopped || socket.writeFrame(new([]byte), &protocol.Opened{Region: s.Publisher.GetNode().Region}) != nil
	if hasFailed {
		return
	}
	var claims auth.Claims
	if refusal == nil {
		claims, refusal = s.Keyring.AuthorizePublisher(open.Token, open.Stream)
	}
	if refusal == nil {
		refusal = s.Publisher.ActivateConnection(accepted, open.Stream)
	}
	s.serveEncoder(ctx, encoderRequest{
		stream: open.Stream, claims: claims, refusal: refusal, address: proxy.ParseHost(accepted.RemoteAddr().String()), socket: socket, conn: conn, isV2: true,
	})
}

func readOpen(socket frameSocket) (protocol.Open, error) {
	frame, err := socket.readFrame(func(protocol.ChunkHeader) error { return errNotOpen })
	if open, isOpen := frame.(*protocol.Open); isOpen && err == nil {
		return *open, protocol.ValidateStreamName(open.Stream)
	}
	return protocol.Open{}, cmp.Or(err, errNotOpen)
}
