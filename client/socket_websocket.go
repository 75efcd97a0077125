package client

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

// writerPool has buffers, which belong to a connection only while it sends a frame.
var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// webSocketCodec has one frame per message.
type webSocketCodec struct {
	conn   *websocket.Conn
	stream *upgradedStream
}

// openWebSocket sends first in the upgrade request.
func openWebSocket(ctx context.Context, link *link, stream string, first protocol.Frame) error {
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
	upgraded := &upgradedStream{link: link, frames: corkedConn{Conn: link.conn}}
	conn, _, err := websocket.Dial(ctx, link.formatURL(path), &websocket.DialOptions{ //nolint:bodyclose // The body is the link.
		HTTPClient:   &http.Client{Transport: upgraded},
		Subprotocols: []string{protocol.SubprotocolV2, protocol.Subprotocol},
	})
	if upgraded.requestError != nil {
		return upgraded.requestError // Unlike err, it does not quote the URL with the resume token.
	}
	if err != nil {
		return err
	}
	link.socket = &socket{codec: webSocketCodec{conn, upgraded}, isV2: conn.Subprotocol() == protocol.SubprotocolV2}
	if !link.socket.isV2 && conn.Subprotocol() != protocol.Subprotocol {
		return fmt.Errorf("upgrade selected subprotocol %q, expected %q", conn.Subprotocol(), protocol.Subprotocol)
	}
	return nil
}

func (c webSocketCodec) writeFrames(buffer *[]byte, frames []protocol.Frame) error {
	return c.stream.coalesceWrites(func() error {
		for _, frame := range frames {
			*buffer = protocol.AppendFrame((*buffer)[:0], frame)
			if err := c.conn.Write(context.Background(), websocket.MessageBinary, *buffer); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c webSocketCodec) readFrame() (protocol.Frame, error) {
	_, message, err := c.conn.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	return protocol.ReadFrame(message)
}

func (c webSocketCodec) close() { _ = c.conn.CloseNow() }

// upgradedStream is the link as the WebSocket library uses it. The library masks and writes a
// message 4 KiB at a time, which without coalescing costs a system call and a TLS record each.
type upgradedStream struct {
	link         *link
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
	if s.link.records == nil {
		return s.frames.writeCorked(write)
	}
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
