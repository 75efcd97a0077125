package rtmp

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// readBufferBytes holds the average frame of a 6 Mbps stream.
	readBufferBytes = 32 << 10
	// maxCommandBytes bounds the recursion of the AMF0 decoder.
	maxCommandBytes = 16 << 10
	// initialChunkBytes is also the least accepted chunk size: each chunk costs an allocation.
	initialChunkBytes = 128
	// outputChunkBytes is large because ffmpeg adopts the server's chunk size.
	outputChunkBytes = 64 << 10
	// Longest headers of the first and of each further chunk of a message.
	maxFirstHeaderBytes, maxNextHeaderBytes = 16, 5

	acknowledgementWindowBytes = 2_500_000
	dynamicBandwidthLimit      = 2
	commandChunkStreamID       = 3
	statusChunkStreamID        = 5
	publishStreamID            = 1
)

// connection is the server side of the RTMP dialog with one publisher.
type connection struct {
	socket  *socket
	counter *bytecounter.ReadWriter
	reader  *rawmessage.Reader
	// writer is nil until the handshake is complete.
	writer          *message.Writer
	inputChunkBytes uint32
}

// command is an AMF0 command. arguments starts with the command object.
type command struct {
	name          string
	transactionID int
	arguments     [2]any
}

func newConnection(socket *socket) *connection {
	buffered := struct {
		io.Reader
		io.Writer
	}{bufio.NewReaderSize(socket, readBufferBytes), socket}
	c := &connection{socket: socket, counter: bytecounter.NewReadWriter(buffered), inputChunkBytes: initialChunkBytes}
	c.reader = rawmessage.NewReader(c.counter, c.counter.Reader, func(count uint32) error {
		c.sendMessages(&message.Acknowledge{Value: count})
		return nil
	})
	return c
}

// readPublishRequest runs the dialog up to the publish command, which it leaves unanswered.
func (c *connection) readPublishRequest() (stream, token string, err error) {
	encryptionKey, _, err := handshake.DoServer(c.counter, false)
	if err != nil {
		return "", "", describeReadError("handshake", err)
	}
	if encryptionKey != nil {
		return "", "", protocol.Errorf(protocol.CodeBadRequest, "RTMPE is not supported, expected RTMP or RTMPS")
	}
	c.writer = message.NewWriter(c.counter, c.counter.Writer, false)
	var application string
	for {
		_, received, err := c.readMessage()
		if err != nil {
			return "", "", describeReadError("command", err)
		}
		switch received.name {
		case "connect":
			application = c.acceptConnect(received)
		case "createStream":
			c.sendResult(received, nil, float64(publishStreamID))
		case "play":
			return "", "", protocol.Errorf(protocol.CodeBadRequest, "RTMP playback is not supported; use HLS")
		case "publish":
			streamKey, _ := received.arguments[1].(string)
			stream, token = parseTarget(application, streamKey)
			return stream, token, nil
		}
	}
}

// parseTarget accepts APPLICATION/NAME?token=TOKEN wherever the encoder has split it, and with the
// token on either part.
func parseTarget(application, streamKey string) (stream, token string) {
	applicationPath, applicationToken := media.SplitToken(application)
	keyPath, keyToken := media.SplitToken(streamKey)
	_, stream, _ = strings.Cut(strings.Trim(applicationPath+"/"+keyPath, "/"), "/")
	return stream, cmp.Or(keyToken, applicationToken)
}

func (c *connection) acceptConnect(connect command) (application string) {
	c.sendMessages(
		&message.SetWindowAckSize{Value: acknowledgementWindowBytes},
		&message.SetPeerBandwidth{Value: acknowledgementWindowBytes, Type: dynamicBandwidthLimit},
		&message.SetChunkSize{Value: outputChunkBytes})
	c.sendResult(connect, amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}}, newStatus("status", "NetConnection.Connect.Success", "connected"))
	application, _ = getProperties(connect.arguments[0]).GetString("app")
	return application
}

// getProperties returns nil unless value is an object or an ECMA array.
func getProperties(value any) amf0.Object {
	if array, isArray := value.(amf0.ECMAArray); isArray {
		return amf0.Object(array)
	}
	object, _ := value.(amf0.Object)
	return object
}

// checkMetadata refuses an announced audio codec before the video that precedes its first frame is
// stored. An encoder that retries would otherwise append a fragment each time.
func checkMetadata(body []byte) error {
	values, _ := amf0.Unmarshal(body) // Metadata is optional, so a malformed one is ignored.
	for _, value := range values {
		codecID, _ := getProperties(value).GetFloat64("audiocodecid")
		if name := audioCodecNames[byte(codecID)]; codecID >= 1 && codecID <= 15 && name != "" && name != mpegts.AAC.Name {
			return media.NewCodecError(name)
		}
	}
	return nil
}

// receiveMedia accepts the publish command, and returns nil at a clean close.
func (c *connection) receiveMedia(output *remuxer) error {
	c.socket.endSetup()
	err := c.applyChunkSize()
	c.sendStatus(newStatus("status", "NetStream.Publish.Start", "publishing"))
	for err == nil {
		switch raw, received, readErr := c.readMessage(); {
		case errors.Is(readErr, io.EOF) || received.name == "deleteStream":
			return nil
		case readErr != nil:
			return describeReadError("message", readErr)
		case message.Type(raw.Type) == message.TypeVideo:
			err = output.writeVideoTag(raw.Timestamp, raw.Body)
		case message.Type(raw.Type) == message.TypeAudio:
			err = output.writeAudioTag(raw.Timestamp, raw.Body)
		case message.Type(raw.Type) == message.TypeDataAMF0 && len(raw.Body) <= maxCommandBytes:
			err = checkMetadata(raw.Body)
		}
	}
	return err
}

// readMessage applies a control message, and decodes a command.
func (c *connection) readMessage() (raw *rawmessage.Message, received command, err error) {
	const typeAggregate = 22
	if raw, err = c.reader.Read(); err != nil {
		return nil, command{}, err
	}
	c.socket.releaseBytes(maxFirstHeaderBytes + len(raw.Body) + len(raw.Body)/int(c.inputChunkBytes)*maxNextHeaderBytes)
	switch messageType := message.Type(raw.Type); messageType {
	case message.TypeCommandAMF0:
		received, err = decodeCommand(raw.Body)
	case message.TypeSetChunkSize, message.TypeAbortMessage, message.TypeSetWindowAckSize, message.TypeUserControl:
		err = c.handleControlMessage(messageType, raw.Body)
	case typeAggregate:
		err = errors.New("aggregate messages are not supported")
	}
	return raw, received, err
}

func (c *connection) handleControlMessage(messageType message.Type, body []byte) error {
	if len(body) < 4 {
		return fmt.Errorf("control message of type %d has %d bytes, expected at least 4", messageType, len(body))
	}
	switch value := binary.BigEndian.Uint32(body[len(body)-4:]); messageType {
	case message.TypeSetChunkSize:
		if int32(value) < initialChunkBytes {
			return fmt.Errorf("chunk size is %d, expected at least %d", int32(value), initialChunkBytes)
		}
		c.inputChunkBytes = value
		return c.applyChunkSize()
	case message.TypeAbortMessage:
		c.reader.AbortChunkStream(value)
	case message.TypeSetWindowAckSize:
		c.reader.SetWindowAckSize(value)
	case message.TypeUserControl:
		if message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest {
			c.sendMessages(&message.UserControlPingResponse{ServerTime: value})
		}
	}
	return nil
}

// applyChunkSize caps the size at that of the longest acceptable message, because the reader
// allocates a whole chunk as soon as its header arrives.
func (c *connection) applyChunkSize() error {
	const maxMessageBytes = 10 << 20
	if c.socket.setupDeadline.IsZero() {
		return c.reader.SetChunkSize(min(c.inputChunkBytes, maxMessageBytes))
	}
	return c.reader.SetChunkSize(min(c.inputChunkBytes, maxSetupBytes))
}

func decodeCommand(body []byte) (decoded command, err error) {
	if len(body) > maxCommandBytes {
		return command{}, protocol.Errorf(protocol.CodeFrameTooLarge, "an RTMP command has %d bytes, above the limit of %d", len(body), maxCommandBytes)
	}
	values, err := amf0.Unmarshal(body)
	if err != nil || len(values) < 2 {
		return command{}, err
	}
	decoded.name, _ = values[0].(string)
	transactionID, _ := values[1].(float64)
	decoded.transactionID = int(transactionID)
	copy(decoded.arguments[:], values[2:])
	return decoded, nil
}

// describeReadError tells a broken connection from invalid input.
func describeReadError(part string, err error) error {
	if described, found := errors.AsType[*protocol.Error](err); found {
		return described
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return protocol.Errorf(protocol.CodeUnavailable, "the connection closed before the end of an RTMP %s: %v", part, err)
	}
	return protocol.Errorf(protocol.CodeMalformedFrame, "invalid RTMP %s: %.200v", part, err)
}

// endDialog reports err, if any, and lets the encoder close first: GStreamer fails otherwise.
func (c *connection) endDialog(err error) {
	switch {
	case c.writer == nil:
		return
	case protocol.GetCode(err).IsRetryable():
		c.sendStatus(newStatus("error", "NetStream.Failed", err.Error()))
	case err != nil:
		c.sendStatus(newStatus("error", "NetStream.Publish.Denied", err.Error()))
	}
	c.socket.discardInput()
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
