package wire

import (
	"context"
	"net/http"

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

// Connection is a publisher's WebSocket.
type Connection struct {
	// Arrivals is closed when the connection ends. An invalid frame arrives as a Refuse with the
	// code "invalid_reply".
	Arrivals    chan Arrival
	Subprotocol string
	// Close ends the connection without a closing handshake.
	Close context.CancelFunc

	ctx    context.Context
	socket *websocket.Conn
}

// Dial upgrades a connection. dialContext bounds only the upgrade; the caller must call Close.
func Dial(dialContext context.Context, httpClient *http.Client, url string, subprotocols []string, now func() history.Time) (*Connection, error) {
	socket, _, err := websocket.Dial(dialContext, url, &websocket.DialOptions{HTTPClient: httpClient, Subprotocols: subprotocols}) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	c := &Connection{Arrivals: make(chan Arrival, 1024), Subprotocol: socket.Subprotocol(), socket: socket}
	c.ctx, c.Close = context.WithCancel(context.Background())
	go c.readFrames(now)
	return c, nil
}

func (c *Connection) readFrames(now func() history.Time) {
	defer close(c.Arrivals)
	defer func() { _ = c.socket.CloseNow() }()
	for {
		_, data, err := c.socket.Read(c.ctx)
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

// Send blocks until frame is written or the connection has ended, which closes Arrivals.
func (c *Connection) Send(frame []byte) { _ = c.socket.Write(c.ctx, websocket.MessageBinary, frame) }
