package proxy

import (
	"bufio"
	"errors"
	"net"

	"github.com/pires/go-proxyproto"
)

const minHeader = "PROXY UNKNOWN\r\n"

var errUnexpectedHeader = errors.New("the connection begins with a PROXY protocol header, which this port does not accept from its source address")

// WaitForInput returns nil once input has a byte of the port's own protocol, and consumes none of those. A load balancer's
// health check sends at most a PROXY protocol header, so its result is the error of the read that follows.
func WaitForInput(input *bufio.Reader) error {
	first, err := input.Peek(1)
	if err != nil {
		return err
	}
	if first[0] == minHeader[0] {
		_, _ = input.Peek(len(minHeader)) // The library parses only the buffered part of a version 1 header.
	}
	_, err = proxyproto.Read(input)
	switch {
	case errors.Is(err, proxyproto.ErrNoProxyProtocol):
		return nil
	case err != nil:
		return err
	}
	_, err = input.Peek(1)
	if err != nil {
		return err
	}
	return errUnexpectedHeader
}

// inputDetector records whether a connection has delivered a byte.
type inputDetector struct {
	net.Conn
	hasInput bool
}

func (d *inputDetector) Read(buffer []byte) (int, error) {
	byteCount, err := d.Conn.Read(buffer)
	d.hasInput = d.hasInput || byteCount > 0
	return byteCount, err
}
