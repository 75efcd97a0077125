package rtmp

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"syscall"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/serverkit/proxy"
	"github.com/covey-live/baton/protocol"
)

const (
	// outputChunkBytes is large because ffmpeg uses the server's chunk size.
	outputChunkBytes           = 64 << 10
	acknowledgementWindowBytes = 2_500_000
	dynamicBandwidthLimit      = 2
	commandChunkStreamID       = 3
	statusChunkStreamID        = 5
	publishStreamID            = 1
	// peerBandwidthBytes is the largest value, because GStreamer asks for an acknowledgement of each
	// such amount. One that reaches a closed socket resets it, which discards the encoder's unsent media.
	peerBandwidthBytes = math.MaxInt32
)

// errNoInput is the result of a connection that closed or timed out without an RTMP byte or a TLS error, as a health check does.
var errNoInput = errors.New("the connection sent no RTMP byte")

// connection is the server side of the RTMP dialog with one publisher or reader.
type connection struct {
	socket  *socket
	counter *bytecounter.ReadWriter
	reader  *chunkReader
	// writer is nil until the handshake is complete.
	writer *message.Writer
	// The encoder expects an acknowledgement for every windowBytes, unless that is 0.
	windowBytes, acknowledgedBytes uint64

	// processedBytes is the input up to the last message that was passed on, and 0 unless the encoder was accepted.
	processedBytes uint64
	// hasStopped is set if the encoder announced the end of its input.
	hasStopped bool

	connect  command
	stream   string
	isReader bool
}

func newConnection(socket *socket) *connection {
	counter := bytecounter.NewReadWriter(socket)
	reader := newChunkReader(counter)
	reader.onMedia = socket.resetIdleDuration
	return &connection{socket: socket, counter: counter, reader: reader}
}

// readRequest runs the dialog up to the publish or play command, which it leaves unanswered.
func (c *connection) readRequest() (stream, token string, err error) {
	err = proxy.WaitForInput(c.reader.input)
	switch {
	case isCloseOrTimeout(err):
		return "", "", errNoInput
	case err != nil:
		return "", "", describeReadError("handshake", err)
	}
	encryptionKey, _, err := handshake.DoServer(struct {
		io.Reader
		io.Writer
	}{c.reader.input, c.counter}, false)
	if err != nil {
		return "", "", describeReadError("handshake", err)
	}
	if encryptionKey != nil {
		return "", "", protocol.Errorf(protocol.CodeBadRequest, "RTMPE is not supported, expected RTMP or RTMPS")
	}
	c.writer = message.NewWriter(c.counter, c.counter.Writer, false)
	for {
		_, received, err := c.readMessage()
		switch {
		case err != nil:
			return "", "", describeReadError("command", err)
		case received.name == "publish" || received.name == "play":
			c.isReader = received.name == "play"
			c.stream, token = parseTarget(c.connect, received)
			return c.stream, token, nil
		}
	}
}

// receiveMedia accepts the publish command, and returns nil at a clean close that no announced error caused.
func (c *connection) receiveMedia(output *flv.Remuxer) (err error) {
	c.socket.endSetup()
	c.acceptPublish()
	c.socket.sendFailure = c.sendFailure
	for isPublishing := true; err == nil; {
		c.markProcessed()
		tag, received, readErr := c.readMessage()
		switch {
		case errors.Is(readErr, io.EOF) || (readErr != nil && !isPublishing) || received.name == "deleteStream":
			c.markProcessed()
			c.hasStopped = !isPublishing || received.name == "deleteStream"
			return c.socket.announcedCause
		case readErr != nil:
			return describeReadError("message", readErr)
		case received.name == "FCUnpublish" || received.name == "closeStream":
			isPublishing = false
		case received.name == "publish":
			isPublishing, err = true, c.acceptRepeatedPublish(received)
		default:
			isPublishing = isPublishing || tag.Type == flv.TypeVideo || tag.Type == flv.TypeAudio
			err = output.WriteTag(tag)
			c.reader.limiter.SetQueuedBytes(output.CountQueuedBytes())
		}
	}
	return err
}

func (c *connection) markProcessed() {
	c.processedBytes = c.counter.Reader.Count() - uint64(c.reader.input.Buffered())
}

// readMessage answers a control message or a command, and returns it too.
func (c *connection) readMessage() (tag flv.Tag, received command, err error) {
	tag, err = c.reader.readMessage()
	if err != nil {
		return flv.Tag{}, command{}, err
	}
	switch message.Type(tag.Type) {
	case message.TypeCommandAMF0, message.TypeCommandAMF3:
		received, err = decodeCommand(tag.Body)
		if err == nil {
			c.answerCommand(received)
		}
	case message.TypeSetWindowAckSize:
		c.windowBytes = uint64(decodeControlValue(tag.Body))
	case message.TypeUserControl:
		if field, isPing := bytes.CutPrefix(tag.Body, []byte{0, byte(message.UserControlTypePingRequest)}); isPing {
			c.sendMessages(&message.UserControlPingResponse{ServerTime: decodeControlValue(field)})
		}
	}
	if receivedBytes := c.counter.Reader.Count(); c.windowBytes > 0 && receivedBytes-c.acknowledgedBytes >= c.windowBytes {
		c.acknowledgedBytes = receivedBytes
		c.sendMessages(&message.Acknowledge{Value: uint32(receivedBytes)})
	}
	return tag, received, err
}

// answerCommand also answers the commands that have no effect, because an encoder may wait for the reply.
func (c *connection) answerCommand(received command) {
	switch received.name {
	case "connect":
		c.acceptConnect(received)
	case "createStream":
		c.sendResult(received, nil, float64(publishStreamID))
	case "FCPublish":
		c.sendMessages(&message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: "onFCPublish", Arguments: []any{nil, publishStartStatus}})
		fallthrough
	case "releaseStream", "_checkbw", "checkBandwidth":
		if received.transactionID != 0 {
			c.sendResult(received, nil, nil)
		}
	}
}

func (c *connection) acceptConnect(connect command) {
	// multitrackCapability and modifierCapability are bits of Enhanced RTMP's capsEx.
	const multitrackCapability, modifierCapability = 2, 4
	c.connect = connect.copyTarget()
	c.sendMessages(
		&message.SetWindowAckSize{Value: acknowledgementWindowBytes},
		&message.SetPeerBandwidth{Value: peerBandwidthBytes, Type: dynamicBandwidthLimit},
		&message.SetChunkSize{Value: outputChunkBytes})
	c.sendResult(connect,
		amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}, {Key: "capsEx", Value: float64(multitrackCapability | modifierCapability)}},
		append(newStatus("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0}))
}

var publishStartStatus = newStatus("status", "NetStream.Publish.Start", "publishing")

func (c *connection) acceptPublish() {
	c.sendMessages(&message.UserControlStreamBegin{StreamID: publishStreamID})
	c.sendStatus(publishStartStatus)
}

// acceptRepeatedPublish lets an encoder resume its stream after a pause.
func (c *connection) acceptRepeatedPublish(publish command) error {
	if stream, _ := parseTarget(c.connect, publish); stream != c.stream {
		return protocol.Errorf(protocol.CodeBadRequest, "a second RTMP publish command names another stream; use one connection per stream")
	}
	c.acceptPublish()
	return nil
}

// isCloseOrTimeout is false for a TLS alert, with which an encoder rejects the certificate.
func isCloseOrTimeout(err error) bool {
	_, isSocketError := errors.AsType[syscall.Errno](err)
	causes := []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, errSetupTimeout, media.ErrShutdown}
	return isSocketError || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// describeReadError tells a broken connection from invalid input.
func describeReadError(part string, err error) error {
	if graceful, found := errors.AsType[media.GracefulError](err); found {
		return graceful
	}
	if described, found := errors.AsType[*protocol.Error](err); found {
		return described
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return protocol.Errorf(protocol.CodeUnavailable, "the connection closed before the end of an RTMP %s: %v", part, err)
	}
	return protocol.Errorf(protocol.CodeMalformedFrame, "invalid RTMP %s: %.200v", part, err)
}

// endDialog reports err, if any, and lets the encoder close first: GStreamer fails otherwise. It returns
// how many bytes an accepted encoder delivered in vain.
func (c *connection) endDialog(err error) (discardedBytes int64) {
	if c.writer == nil {
		return 0
	}
	if err != nil && c.socket.announcedCause == nil {
		c.sendFailure(err)
	}
	unreadBytes := c.socket.discardInput()
	if err == nil || c.processedBytes == 0 {
		return 0
	}
	return int64(c.counter.Reader.Count()-c.processedBytes) + unreadBytes
}

func (c *connection) sendFailure(err error) {
	code := "NetStream.Publish.Denied"
	switch {
	case c.isReader && protocol.GetCode(err) == protocol.CodeNotFound:
		code = "NetStream.Play.StreamNotFound"
	case c.isReader:
		code = "NetStream.Play.Failed"
	case protocol.GetCode(err).IsRetryable():
		code = "NetStream.Failed"
	}
	c.sendStatus(newStatus("error", code, err.Error()))
}

func newStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *connection) sendStatus(status amf0.Object) {
	// The message stream ID is little-endian, but gortmplib writes it big-endian.
	c.sendMessages(&message.CommandAMF0{ChunkStreamID: statusChunkStreamID, MessageStreamID: publishStreamID << 24, Name: "onStatus", Arguments: []any{nil, status}})
}

func (c *connection) sendResult(request command, arguments ...any) {
	c.sendMessages(&message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: "_result", CommandID: request.transactionID, Arguments: arguments})
}

func (c *connection) sendMessages(messages ...message.Message) {
	for _, outgoing := range messages {
		_ = c.writer.Write(outgoing) // socket.Write never fails.
	}
}
