package rtmp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	maxCommandBytes = 16 << 10
	// maxContainerMarkers bounds the recursion of the AMF0 decoder, which has no limit of its own.
	// An encoder's command has about 20 such bytes, most of them in the lengths of strings.
	maxContainerMarkers = 128
)

// command is an AMF0 command.
type command struct {
	name string
	// transactionID is 0 if the encoder expects no result.
	transactionID int
	// arguments starts with the command object. It is set only for connect, publish and play.
	arguments [2]any
}

// decodeCommand also accepts an AMF3 command message, which is a zero byte and then AMF0. It skips
// the arguments of other commands, since they may have types that the decoder lacks.
func decodeCommand(body []byte) (decoded command, err error) {
	const stringMarker, stringHeaderBytes, numberBytes = 0x02, 3, 9
	if len(body) > maxCommandBytes {
		return command{}, protocol.Errorf(protocol.CodeFrameTooLarge, "an RTMP command has %d bytes, above the limit of %d", len(body), maxCommandBytes)
	}
	body = bytes.TrimPrefix(body, []byte{0})
	if len(body) < stringHeaderBytes || body[0] != stringMarker {
		return command{}, nil
	}
	headerBytes := min(len(body), stringHeaderBytes+int(binary.BigEndian.Uint16(body[1:]))+numberBytes)
	if header, _ := amf0.Unmarshal(body[:headerBytes]); len(header) == 2 {
		decoded.name, _ = header[0].(string)
		transactionID, _ := header[1].(float64)
		decoded.transactionID = int(transactionID)
	}
	if decoded.name != "connect" && decoded.name != "publish" && decoded.name != "play" {
		return decoded, nil
	}
	if count := countContainerMarkers(body[headerBytes:]); count > maxContainerMarkers {
		return command{}, protocol.Errorf(protocol.CodeFrameTooLarge, "the RTMP command %s has %d AMF0 object or array markers, above the limit of %d", decoded.name, count, maxContainerMarkers)
	}
	arguments, err := amf0.Unmarshal(body[headerBytes:])
	copy(decoded.arguments[:], arguments)
	return decoded, err
}

// countContainerMarkers returns an upper bound of the nesting depth of encoded.
func countContainerMarkers(encoded []byte) int {
	const object, ecmaArray, strictArray = 0x03, 0x08, 0x0a
	return bytes.Count(encoded, []byte{object}) + bytes.Count(encoded, []byte{ecmaArray}) + bytes.Count(encoded, []byte{strictArray})
}

// copyTarget returns a command with only the properties that parseTarget reads. A decoded value
// can be 16 times as large as its encoding.
func (c command) copyTarget() command {
	return command{arguments: [2]any{amf0.Object{{Key: "app", Value: c.getProperty("app")}, {Key: "tcUrl", Value: c.getProperty("tcUrl")}}}}
}

// getProperty returns a string of the command object, which may be an object or an ECMA array.
func (c command) getProperty(key string) string {
	object, _ := c.arguments[0].(amf0.Object)
	if array, isArray := c.arguments[0].(amf0.ECMAArray); isArray {
		object = amf0.Object(array)
	}
	value, _ := object.GetString(key)
	return value
}

// parseTarget accepts APPLICATION/NAME?token=TOKEN wherever the encoder has split it, and with the
// token on either part or only in tcUrl.
func parseTarget(connect, publish command) (stream, token string) {
	streamKey, _ := publish.arguments[1].(string)
	keyPath, keyToken := media.SplitToken(streamKey)
	applicationPath, applicationToken := media.SplitToken(connect.getProperty("app"))
	_, urlToken := media.SplitToken(connect.getProperty("tcUrl"))
	_, stream, _ = strings.Cut(strings.Trim(applicationPath+"/"+keyPath, "/"), "/")
	return stream, cmp.Or(keyToken, applicationToken, urlToken)
}
