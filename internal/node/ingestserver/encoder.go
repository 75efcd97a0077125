package ingestserver

import (
	"context"
	"net/netip"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

// encoderRequest is a WebSocket or QUIC connection whose handshake is complete.
type encoderRequest struct {
	stream string
	// claims is valid unless refusal is set.
	claims  auth.Claims
	refusal error
	// firstFrame is nil unless the handshake has carried one.
	firstFrame protocol.Frame
	address    netip.Addr
	socket     frameSocket
	conn       *encoderConn
	isV2       bool
}

// serveEncoder runs the ingest protocol, and closes the socket.
func (s *Server) serveEncoder(ctx context.Context, request encoderRequest) {
	sender := &frameSender{server: s, stream: request.stream, socket: request.socket, conn: request.conn, isV2: request.isV2}
	receiver := frameReceiver{
		server: s, stream: request.stream, socket: request.socket, conn: request.conn.Conn, sender: sender, isV2: request.isV2, address: request.address,
	}
	receiver.connection = s.Publisher.Open(sender.observeConnection)
	refusal := request.refusal
	if refusal == nil {
		refusal = receiver.receiveFrames(ctx, request.claims, request.firstFrame)
	}
	closed := receiver.closeSocket(refusal)
	if closed != nil {
		<-closed.Done()
	}
	request.socket.close()
	if receiver.removeAttempt != nil { // The attempt continues on the sockets that have joined it.
		<-receiver.connection.Done()
		receiver.removeAttempt()
		receiver.attemptConnection.attempt.workers.Wait()
	}
}
