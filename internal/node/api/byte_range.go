package api

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/covey-live/baton/protocol"
)

// maxBytePosition is the last position of a range whose end is unknown, as in RFC 8673. JavaScript represents its successor exactly.
const maxBytePosition = 1<<53 - 2

var byteRangePattern = regexp.MustCompile(`^[ \t]*(\d*)-(\d*)[ \t]*$`)

// byteRange is the Range header of a request. Its positions count from the first byte of the reply without that header.
type byteRange struct {
	// first and last are inclusive. With isSuffix, the range is the final suffixLength bytes instead.
	first, last, suffixLength uint64
	isSuffix                  bool
	// condition is the If-Range header.
	condition string
}

// parseByteRange returns nil for a request that gets the whole reply: RFC 9110 has a server ignore
// another unit and a method other than GET, and allows that for several ranges.
func parseByteRange(r *http.Request) (*byteRange, error) {
	header := r.Header.Get("Range")
	unit, text, _ := strings.Cut(header, "=")
	if r.Method != http.MethodGet || !strings.EqualFold(unit, "bytes") || strings.Contains(text, ",") {
		return nil, nil
	}
	parsed := &byteRange{last: maxBytePosition, condition: r.Header.Get("If-Range")}
	match := byteRangePattern.FindStringSubmatch(text)
	switch {
	case match == nil || match[1]+match[2] == "":
		return nil, protocol.Errorf(protocol.CodeBadRequest, "header Range=%.60q is not bytes=FIRST-[LAST] or bytes=-LENGTH", header)
	case match[1] == "":
		parsed.isSuffix, parsed.suffixLength = true, parseBytePosition(match[2])
	case match[2] == "":
		parsed.first = parseBytePosition(match[1])
	default:
		parsed.first, parsed.last = parseBytePosition(match[1]), parseBytePosition(match[2])
	}
	if parsed.last < parsed.first {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "header Range=%.60q ends before its start", header)
	}
	return parsed, nil
}

func parseBytePosition(digits string) uint64 {
	position, _ := strconv.ParseUint(digits, 10, 64) // An overflow returns the maximum.
	return min(position, maxBytePosition)
}

// skipsBytes reports whether the whole reply would repeat bytes that the client has.
func (b *byteRange) skipsBytes() bool { return b != nil && (b.first > 0 || b.isSuffix) }

// selectsAll reports whether the range is the whole reply at any length.
func (b *byteRange) selectsAll() bool {
	return b == nil || !b.skipsBytes() && b.last == maxBytePosition
}

// unknownLength is the length of a reply that follows a stream.
const unknownLength = math.MaxUint64

// contentRange is the part of a reply that a byteRange selects.
type contentRange struct{ first, last, completeLength uint64 }

// unsatisfiableRangeError makes writeError send the Content-Range that status 416 needs.
type unsatisfiableRangeError struct {
	error
	completeLength uint64
}

func (e unsatisfiableRangeError) Unwrap() error { return e.error }

func (b *byteRange) resolve(completeLength uint64) (contentRange, error) {
	first, last := b.first, b.last
	if b.isSuffix {
		first = completeLength - min(b.suffixLength, completeLength)
	}
	if first >= completeLength {
		return contentRange{}, unsatisfiableRangeError{protocol.Errorf(protocol.CodeBadOffset, "header Range selects none of the reply's %d bytes", completeLength), completeLength}
	}
	return contentRange{first, min(last, completeLength-1), completeLength}, nil
}

// sliceData returns the selected part of data, which begins at position.
func (c contentRange) sliceData(data []byte, position uint64) []byte {
	end := position + uint64(len(data))
	return data[min(max(c.first, position), end)-position : min(max(c.last+1, position), end)-position]
}

func (c contentRange) String() string {
	switch {
	case c.completeLength != unknownLength:
		return fmt.Sprintf("bytes %d-%d/%d", c.first, c.last, c.completeLength)
	case c.last == maxBytePosition: // ffmpeg reads "*" as 0, and then takes the next dropped connection for the end.
		return fmt.Sprintf("bytes %d-%d/%d", c.first, c.last, c.last+1)
	default:
		return fmt.Sprintf("bytes %d-%d/*", c.first, c.last)
	}
}
