package dial

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/protocol"
)

// writeBufferBytes holds 100 ms of a 6 Mbps stream, so a typical chunk takes one system call.
const writeBufferBytes = 128 << 10

var errNodeDisconnected = errors.New("the node closed the connection")

func (l *Link) openWebSocket(ctx context.Context, stream string, first protocol.Frame) error {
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
	l.Socket = &Socket{codec: &webSocketCodec{conn: conn, stream: upgraded}}
	if conn.Subprotocol() != protocol.SubprotocolV2 {
		return fmt.Errorf("upgrade selected subprotocol %q, expected %q", conn.Subprotocol(), protocol.SubprotocolV2)
	}
	return nil
}

// webSocketCodec has one frame per message.
type webSocketCodec struct {
	conn   *websocket.Conn
	stream *upgradedStream
}

// writeFrames ends a TLS record with each frame, and writes all records at once. A node decrypts only whole
// records, and a full one exceeds TCP's initial window, so it would delay its first frame by a round trip.
func (c *webSocketCodec) writeFrames(message *[]byte, frames []protocol.Frame) error {
	return c.stream.link.records.writeCorked(func() error {
		for _, frame := range frames {
			*message = protocol.AppendFrame((*message)[:0], frame)
			err := c.stream.frames.writeCorked(func() error { return c.conn.Write(context.Background(), websocket.MessageBinary, *message) })
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *webSocketCodec) close() { _ = c.conn.CloseNow() }

func (c *webSocketCodec) readFrame() (protocol.Frame, error) {
	_, message, err := c.conn.Reader(context.Background())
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

func (s *upgradedStream) Write(data []byte) (int, error) { return s.frames.Write(data) }

func (s *upgradedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.link.reader.Read(buffer)
	if err == io.EOF { // The library would report the end of the message, and thus a malformed frame.
		err = errNodeDisconnected
	}
	return byteCount, err
}

func (s *upgradedStream) Close() error { return s.link.transport.Close() }
