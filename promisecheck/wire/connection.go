package wire

import (
	"context"
	"net/http"
	"sync"

	"github.com/coder/websocket"

	"github.com/covey-live/baton/promisecheck/history"
)

// The subprotocols.
const (
	Version1 = "baton.v1"
	Version2 = "baton.v2"
)

// Arrival is a frame and the time at which it was read.
type Arrival struct {
	Frame
	At history.Time
}

// Connection is a publisher's WebSocket or QUIC connection.
type Connection struct {
	// Arrivals is closed when the connection ends. An invalid frame arrives as a Refuse with the
	// code "invalid_reply".
	Arrivals    chan Arrival
	Subprotocol string
	// Close ends the connection without a closing handshake.
	Close context.CancelFunc

	ctx        context.Context
	socket     frameSocket
	writeMutex sync.Mutex
}

// frameSocket is the framing of one transport. close ends a read or write.
type frameSocket interface {
	readFrame(context.Context) ([]byte, error)
	writeFrame(context.Context, []byte)
	close()
}

type webSocket struct{ conn *websocket.Conn }

func (s webSocket) readFrame(ctx context.Context) ([]byte, error) {
	_, data, err := s.conn.Read(ctx)
	return data, err
}

func (s webSocket) writeFrame(ctx context.Context, frame []byte) {
	_ = s.conn.Write(ctx, websocket.MessageBinary, frame)
}

func (s webSocket) close() { _ = s.conn.CloseNow() }

// Dial upgrades a connection. dialContext bounds only the upgrade; the caller must call Close.
func Dial(dialContext context.Context, httpClient *http.Client, url string, subprotocols []string, now func() history.Time) (*Connection, error) {
	socket, _, err := websocket.Dial(dialContext, url, &websocket.DialOptions{HTTPClient: httpClient, Subprotocols: subprotocols}) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	return newConnection(webSocket{socket}, socket.Subprotocol(), now), nil
}

func newConnection(socket frameSocket, subprotocol string, now func() history.Time) *Connection {
	c := &Connection{Arrivals: make(chan Arrival, 1024), Subprotocol: subprotocol, socket: socket}
	c.ctx, c.Close = context.WithCancel(context.Background())
	context.AfterFunc(c.ctx, socket.close)
	go c.readFrames(now)
	return c
}

func (c *Connection) readFrames(now func() history.Time) {
	defer close(c.Arrivals)
	defer c.Close()
	for {
		data, err := c.socket.readFrame(c.ctx)
		if err != nil {
			return
		}
		frame, err := DecodeFrame(data)
		if err != nil {
			frame = Frame{Type: Refuse, Failure: history.Failure{Code: "invalid_reply", Message: err.Error()}}
		}
		select {
		case c.Arrivals <- Arrival{frame, now()}:
		case <-c.ctx.Done():
			return
		}
	}
}

// IsQUIC is false for a WebSocket.
func (c *Connection) IsQUIC() bool {
	_, isQUIC := c.socket.(*quicSocket)
	return isQUIC
}

// Send blocks until frame is written or the connection has ended, which closes Arrivals.
func (c *Connection) Send(frame []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket.writeFrame(c.ctx, frame)
}
