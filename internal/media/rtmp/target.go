package rtmp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// The transactions of a Target whose results it awaits.
const connectTransaction, createStreamTransaction = 1, 4

// ErrRefused is wrapped if the server has reported an error.
var ErrRefused = errors.New("the server reported")

var defaultPorts = map[string]string{"rtmp": "1935", "rtmps": "443"}

// Target is a connection that publishes to another RTMP server. gortmplib's client is not used, because it
// fails on a command without a transaction ID, which ffmpeg's server sends.
type Target struct {
	*sender
	reader *chunkReader
	// controlWriter belongs to the goroutine that reads.
	controlWriter *message.Writer
	address       TargetAddress
	// closed is closed when the server has closed the connection, or has reported an error.
	closed chan struct{}
}

// DialTarget publishes to address. It calls onFailure once the connection has failed or is closed,
// and onOmission if it cannot carry a track.
func DialTarget(ctx context.Context, address TargetAddress, onFailure func(error), onOmission func(text string)) (*Target, error) {
	dial := new(net.Dialer).DialContext
	if address.Server.Scheme == "rtmps" {
		dial = new(tls.Dialer).DialContext
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(address.Server.Hostname(), cmp.Or(address.Server.Port(), defaultPorts[address.Server.Scheme])))
	if err != nil {
		return nil, err
	}
	counter := bytecounter.NewReadWriter(conn)
	t := &Target{sender: newSender(conn, onOmission), reader: newChunkReader(counter), controlWriter: message.NewWriter(counter, counter.Writer, false), address: address, closed: make(chan struct{})}
	t.metadataPrefix = []any{"@setDataFrame"}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	_, _, err = handshake.DoClient(counter, false, false)
	if err == nil {
		err = t.startPublishing()
	}
	isStopped := stop()
	if !isStopped || err != nil {
		conn.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	go func() {
		defer close(t.closed)
		_, err := t.waitForCommand(func(amf0.Data) bool { return false })
		onFailure(err)
		conn.Close()
	}()
	return t, nil
}

func (t *Target) startPublishing() error {
	application := t.address.application
	serverURL := t.address.Server.Scheme + "://" + t.address.Server.Host + "/" + application
	properties := amf0.Object{
		{Key: "app", Value: application}, {Key: "type", Value: "nonprivate"}, {Key: "flashVer", Value: "FMLE/3.0 (compatible; Baton)"}, {Key: "tcUrl", Value: serverURL},
	}
	err := errors.Join(t.controlWriter.Write(&message.SetChunkSize{Value: outputChunkBytes}), t.sendCommand("connect", connectTransaction, properties))
	if err == nil {
		_, err = t.waitForResult(connectTransaction)
	}
	if err != nil {
		return err
	}
	err = errors.Join(t.sendCommand("releaseStream", 2, nil, t.address.streamKey), t.sendCommand("FCPublish", 3, nil, t.address.streamKey), t.sendCommand("createStream", createStreamTransaction, nil))
	if err != nil {
		return err
	}
	result, err := t.waitForResult(createStreamTransaction)
	if err != nil {
		return err
	}
	streamID, _ := result[len(result)-1].(float64)
	t.writer.streamID = uint32(streamID)
	err = errors.Join(t.bufferCommand("publish", nil, t.address.streamKey, "live"), t.flushBuffer())
	if err == nil {
		_, err = t.waitForCommand(func(values amf0.Data) bool {
			return values[0] == "onStatus" && getStatusField(values, "code") == "NetStream.Publish.Start"
		})
	}
	return err
}

func (t *Target) sendCommand(name string, transactionID int, arguments ...any) error {
	return t.controlWriter.Write(&message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: name, CommandID: transactionID, Arguments: arguments})
}

// bufferCommand adds a command of the message stream, which expects no result.
func (t *Target) bufferCommand(name string, arguments ...any) error {
	return t.bufferValues(byte(message.TypeCommandAMF0), append([]any{name, 0.0}, arguments...)...)
}

func (t *Target) waitForResult(transactionID float64) (amf0.Data, error) {
	return t.waitForCommand(func(values amf0.Data) bool { return values[0] == "_result" && values[1] == transactionID })
}

// waitForCommand answers pings, and fails if the server reports an error. isExpected gets at least two values.
func (t *Target) waitForCommand(isExpected func(amf0.Data) bool) (amf0.Data, error) {
	for {
		tag, err := t.reader.readMessage()
		if err != nil {
			return nil, fmt.Errorf("the connection has closed: %w", err)
		}
		field, isPing := bytes.CutPrefix(tag.Body, []byte{0, byte(message.UserControlTypePingRequest)})
		if isPing && message.Type(tag.Type) == message.TypeUserControl {
			t.writeMutex.Lock()
			_ = t.conn.SetWriteDeadline(time.Now().Add(sendTimeout))
			_ = t.controlWriter.Write(&message.UserControlPingResponse{ServerTime: decodeControlValue(field)}) // The next read fails too.
			t.writeMutex.Unlock()
		}
		if message.Type(tag.Type) != message.TypeCommandAMF0 || len(tag.Body) > maxCommandBytes {
			continue
		}
		switch values, _ := amf0.Unmarshal(tag.Body); { // A command that cannot be decoded is none that this function awaits.
		case len(values) < 2:
		case isExpected(values):
			return values, nil
		case isRefusal(values):
			return nil, fmt.Errorf("%w %.200q", ErrRefused, t.address.hideSecrets(getStatusField(values, "code")+": "+getStatusField(values, "description")))
		}
	}
}

// isRefusal ignores an error in reply to releaseStream or FCPublish, which a server need not know.
func isRefusal(values amf0.Data) bool {
	if values[0] == "_error" {
		return values[1] == float64(connectTransaction) || values[1] == float64(createStreamTransaction)
	}
	return values[0] == "onStatus" && getStatusField(values, "level") == "error"
}

func getStatusField(values amf0.Data, key string) string {
	return command{arguments: [2]any{values[len(values)-1]}}.getProperty(key)
}

// Finish ends the publication, and lets the server read everything and close first.
func (t *Target) Finish(ctx context.Context) {
	t.writeMutex.Lock()
	hasFailed := errors.Join(t.bufferCommand("FCUnpublish", nil, t.address.streamKey), t.bufferCommand("deleteStream", nil, float64(t.writer.streamID)), t.flushBuffer()) != nil
	t.writeMutex.Unlock()
	if hasFailed {
		return
	}
	select {
	case <-t.closed:
	case <-ctx.Done():
	case <-time.After(lingerTimeout):
	}
}

// Close may be called concurrently with the other methods, and interrupts them.
func (t *Target) Close() {
	t.conn.Close()
	<-t.closed
}
