package dial

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/protocol"
)

// writeBufferBytes holds 100 ms of a 6 Mbps stream, so a typical chunk takes one system call.
const writeBufferBytes = 128 << 10

var errNodeDisconnected = errors.New("the node closed the connection")

// Buffers belong to a connection only while it sends a frame.
var (
	writerPool  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
	messagePool = sync.Pool{New: func() any { return new([]byte) }}
)

// Socket exchanges ingest frames over an upgraded link. One goroutine may send while one receives.
type Socket struct {
	conn   *websocket.Conn
	stream *upgradedStream
	// peeked is the result of the next ReceiveFrame, if PeekFrame has started to read it.
	peeked *peekedFrame
}

type peekedFrame struct {
	ready chan struct{}
	frame protocol.Frame
	err   error
}

// Upgrade sets l.Socket. The request carries first, a Hello or a Join, unless it is nil.
func (l *Link) Upgrade(ctx context.Context, stream string, first protocol.Frame) error {
	path := "/v1/streams/" + stream + "/publish"
	if first != nil {
		body, err := json.Marshal(first)
		if err != nil {
			return err
		}
		parameter := protocol.HelloParameter
		if _, isJoin := first.(*protocol.Join); isJoin {
			parameter = protocol.JoinParameter
		}
		path += "?" + url.Values{parameter: {string(body)}}.Encode()
	}
	upgraded := &upgradedStream{link: l, frames: corkedConn{Conn: l.conn}}
	conn, _, err := websocket.Dial(ctx, l.FormatURL(path), &websocket.DialOptions{ //nolint:bodyclose // The body is the link.
		HTTPClient:   &http.Client{Transport: upgraded},
		Subprotocols: []string{protocol.SubprotocolV2},
	})
	if upgraded.requestError != nil {
		return upgraded.requestError // Unlike err, it does not quote the URL with the resume token.
	}
	if err != nil {
		return err
	}
	l.Socket = &Socket{conn: conn, stream: upgraded}
	if conn.Subprotocol() != protocol.SubprotocolV2 {
		return fmt.Errorf("upgrade selected subprotocol %q, expected %q", conn.Subprotocol(), protocol.SubprotocolV2)
	}
	return nil
}

// SendFrame passes small frames to the socket in one write.
func (s *Socket) SendFrame(frames ...protocol.Frame) error {
	message := messagePool.Get().(*[]byte)
	defer messagePool.Put(message)
	return s.stream.coalesceWrites(func() error {
		for _, frame := range frames {
			*message = protocol.AppendFrame((*message)[:0], frame)
			if err := s.conn.Write(context.Background(), websocket.MessageBinary, *message); err != nil {
				return err
			}
		}
		return nil
	})
}

// PeekFrame returns a channel that is closed once ReceiveFrame would not block. A caller that stops
// waiting may pass the socket to another receiver. The read ends when the link is closed.
func (s *Socket) PeekFrame() <-chan struct{} {
	if s.peeked == nil {
		peeked := &peekedFrame{ready: make(chan struct{})}
		s.peeked = peeked
		go func() {
			defer close(peeked.ready)
			peeked.frame, peeked.err = s.readFrame()
		}()
	}
	return s.peeked.ready
}

// ReceiveFrame blocks until a frame arrives or the link is closed.
func (s *Socket) ReceiveFrame() (protocol.Frame, error) {
	peeked := s.peeked
	if peeked == nil {
		return s.readFrame()
	}
	<-peeked.ready
	s.peeked = nil
	return peeked.frame, peeked.err
}

func (s *Socket) readFrame() (protocol.Frame, error) {
	_, message, err := s.conn.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	return protocol.ReadFrame(message)
}

// upgradedStream is the link as the WebSocket library uses it. The library masks and writes a
// message 4 KiB at a time, which without coalescing costs a system call and a TLS record each.
type upgradedStream struct {
	link         *Link
	requestError error

	frames corkedConn
}

func (s *upgradedStream) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.link.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		response.Body = s
	}
	s.requestError = err
	return response, err
}

func (s *upgradedStream) coalesceWrites(write func() error) error {
	return s.link.records.writeCorked(func() error { return s.frames.writeCorked(write) })
}

func (s *upgradedStream) Write(data []byte) (int, error) { return s.frames.Write(data) }

func (s *upgradedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.link.reader.Read(buffer)
	if err == io.EOF { // The library would report the end of the message, and thus a malformed frame.
		err = errNodeDisconnected
	}
	return byteCount, err
}

func (s *upgradedStream) Close() error { return s.link.transport.Close() }
