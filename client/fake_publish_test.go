package client

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/protocol"
)

// fakeAttempt is a baton.v2 attempt on a fakeNode. The cluster's mutex guards it.
type fakeAttempt struct {
	session     int
	number      uint32
	assembler   uplink.Assembler
	connections []*fakeSocket
	// reportedOffset is the committed offset of the receipts.
	reportedOffset protocol.Offset
	// endOffset is math.MaxUint64 before EndAt.
	endOffset protocol.Offset
}

// fakeSocket is one publishing connection. Its attempt is nil before an accepted Hello or Join.
type fakeSocket struct {
	conn     *websocket.Conn
	attempt  *fakeAttempt
	progress protocol.ConnectionProgress
}

type noReservation struct{}

func (noReservation) MarkFilled() {}
func (noReservation) Release()    {}

func (n *fakeNode) sendFrames(socket *fakeSocket, frames ...protocol.Frame) {
	for _, frame := range frames {
		if n.getMode() == modeLive {
			_ = socket.conn.Write(context.Background(), websocket.MessageBinary, protocol.AppendFrame(nil, frame))
		}
	}
}

func (n *fakeNode) broadcastFrame(frame protocol.Frame) {
	var sockets []*fakeSocket
	n.cluster.runLocked(func() { sockets = n.sockets })
	for _, socket := range sockets {
		n.sendFrames(socket, frame)
	}
}

func (n *fakeNode) handlePublish(w http.ResponseWriter, r *http.Request) {
	select {
	case <-time.After(n.roundTrip):
	case <-r.Context().Done():
		return
	}
	w.Header().Set(protocol.RegionHeader, n.region)
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol.SubprotocolV2}})
	if err != nil {
		return
	}
	conn.SetReadLimit(-1)
	socket := &fakeSocket{conn: conn}
	n.cluster.runLocked(func() { n.sockets = append(n.sockets, socket) })
	defer n.closeSocket(socket)
	go n.sendHeartbeats(r.Context(), socket)
	for parameter, first := range map[string]protocol.Frame{protocol.HelloParameter: &protocol.Hello{}, protocol.JoinParameter: &protocol.Join{}} {
		err := json.Unmarshal([]byte(r.URL.Query().Get(parameter)), first)
		if err == nil {
			n.sendFrames(socket, n.applyFrame(socket, first)...)
		}
	}
	for {
		_, message, err := conn.Reader(context.Background())
		if err != nil {
			return
		}
		frame, err := protocol.ReadFrame(message)
		if err != nil {
			return
		}
		n.sendFrames(socket, n.applyFrame(socket, frame)...)
	}
}

func (n *fakeNode) closeSocket(socket *fakeSocket) {
	_ = socket.conn.CloseNow()
	n.cluster.runLocked(func() {
		if socket.attempt != nil {
			socket.attempt.connections = slices.DeleteFunc(socket.attempt.connections, func(other *fakeSocket) bool { return other == socket })
		}
	})
}

func (n *fakeNode) sendHeartbeats(ctx context.Context, socket *fakeSocket) {
	for {
		var heartbeat protocol.Frame = &protocol.Heartbeat{}
		select {
		case <-time.After(protocol.NodeHeartbeatInterval):
		case <-ctx.Done():
			return
		}
		n.cluster.runLocked(func() {
			switch a := socket.attempt; {
			case a == nil:
			case a.reportedOffset == a.endOffset && !n.cluster.isWithholdingAcks: // Every connection reports the end, since the client may have closed any.
				heartbeat = &protocol.Ended{EndOffset: a.endOffset}
			default:
				heartbeat = a.createReceipt()
			}
		})
		n.sendFrames(socket, heartbeat)
	}
}

func (a *fakeAttempt) createReceipt() *protocol.Receipt {
	receipt := &protocol.Receipt{CommittedOffset: a.reportedOffset, AssembledOffset: a.assembler.GetNextOffset()}
	for _, other := range a.connections {
		receipt.Connections = append(receipt.Connections, other.progress)
	}
	return receipt
}

func (n *fakeNode) applyFrame(socket *fakeSocket, frame protocol.Frame) (replies []protocol.Frame) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.mode != modeLive {
		return nil
	}
	switch frame := frame.(type) {
	case *protocol.Hello:
		return n.applyHello(socket, frame)
	case *protocol.Join:
		return n.applyJoin(socket, frame)
	}
	if n.refusal != nil || c.isEnded {
		return nil
	}
	if authorize, isAuthorize := frame.(*protocol.Authorize); isAuthorize {
		c.authorizedTokens = append(c.authorizedTokens, authorize.Token)
	}
	if socket.attempt == nil || socket.attempt.session != c.session || socket.attempt.number != c.attempt {
		return nil
	}
	return c.applyInput(socket, frame)
}

func (c *fakeCluster) applyInput(socket *fakeSocket, frame protocol.Frame) []protocol.Frame {
	a := socket.attempt
	var err error
	switch frame := frame.(type) {
	case *protocol.Chunk:
		socket.progress.FrameCount++
		err = a.assembler.AddChunk(*frame, noReservation{})
	case *protocol.Piece:
		socket.progress.FrameCount++
		err = a.assembler.AddPiece(frame, noReservation{})
	case *protocol.EndAt:
		a.endOffset = frame.EndOffset
	default:
		return nil
	}
	if err != nil {
		return []protocol.Frame{protocol.NewRefuse(err)}
	}
	for a.assembler.HasNextChunk() {
		chunk, _ := a.assembler.TakeChunk()
		if chunk.Attempt != a.number {
			return []protocol.Frame{createRefusal(protocol.CodeBadRequest)}
		}
		c.chunks = append(c.chunks, chunk)
	}
	c.isEnded = c.getEnd() == a.endOffset
	if c.isWithholdingAcks {
		return []protocol.Frame{a.createReceipt()}
	}
	a.reportedOffset = c.getEnd()
	if c.isEnded {
		return []protocol.Frame{a.createReceipt(), &protocol.Ended{EndOffset: c.getEnd()}}
	}
	return []protocol.Frame{a.createReceipt()}
}

func (n *fakeNode) applyJoin(socket *fakeSocket, join *protocol.Join) []protocol.Frame {
	a := n.attempt
	if a == nil || len(a.connections) == 0 || join.ResumeToken != strconv.Itoa(a.session) || join.Attempt != a.number {
		return []protocol.Frame{createRefusal(protocol.CodeLeaseLost)}
	}
	socket.attempt, socket.progress.Connection, a.connections = a, join.Connection, append(a.connections, socket)
	return []protocol.Frame{a.createReceipt()}
}

func (n *fakeNode) applyHello(socket *fakeSocket, hello *protocol.Hello) []protocol.Frame {
	c := n.cluster
	n.helloCount++
	session, _ := strconv.Atoi(hello.ResumeToken)
	switch {
	case n.refusal != nil:
		return []protocol.Frame{n.refusal}
	case session == 0 && hello.AcceptsRedirect && n.redirectTo != "":
		return []protocol.Frame{&protocol.Session{RedirectTo: n.redirectTo}}
	case session == 0:
		c.lastSession++
		latest := protocol.LatestSession{Epoch: protocol.Epoch(c.session), IsEnded: c.isEnded || c.session != 0 && c.session == c.endedSession, IsTimedOut: c.isTimedOut}
		if c.omitsLatest {
			latest = protocol.LatestSession{}
		}
		return []protocol.Frame{&protocol.Session{ResumeToken: strconv.Itoa(c.lastSession), Latest: latest}}
	case n.resumeRefusal != nil:
		return []protocol.Frame{n.resumeRefusal}
	case session < c.session:
		return []protocol.Frame{createRefusal(protocol.CodeSessionReplaced)}
	case session == c.endedSession:
		return []protocol.Frame{&protocol.Refuse{Error: protocol.Error{Code: protocol.CodeStreamEnded, EndOffset: c.endOffset}}}
	case session == c.session && hello.Attempt <= c.attempt:
		return []protocol.Frame{createRefusal(protocol.CodeStaleAttempt)}
	}
	c.isEnded = c.isEnded && session == c.session
	c.session, c.attempt, c.isTimedOut = session, hello.Attempt, false
	n.attempt = &fakeAttempt{session: session, number: hello.Attempt, connections: []*fakeSocket{socket}, reportedOffset: c.getEnd(), endOffset: math.MaxUint64}
	n.attempt.assembler.SkipTo(c.getEnd())
	socket.attempt = n.attempt
	if n.lostResumeSession == session {
		n.lostResumeSession = 0
		return []protocol.Frame{createRefusal(protocol.CodeNoQuorum)}
	}
	replies := []protocol.Frame{&protocol.Resume{ResumeToken: hello.ResumeToken, Node: n.name, Epoch: protocol.Epoch(session), CommittedOffset: c.getEnd()}, n.attempt.createReceipt()}
	if c.isEnded {
		replies = append(replies, &protocol.Ended{EndOffset: c.getEnd()})
	}
	return replies
}
