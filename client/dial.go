package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/covey-live/baton/protocol"
)

// anyPath lets dialLink use the network interface that connects first.
const anyPath = -1

// dialLink opens a TCP connection. config must have its defaults set.
func dialLink(ctx context.Context, config Config, endpoint Endpoint, token string, pathIndex int) (*link, error) {
	server, err := parseServerURL(endpoint.URL)
	if err != nil {
		return nil, err
	}
	startedAt := time.Now()
	var conn net.Conn
	switch address := cmp.Or(endpoint.Address, getAddress(server)); {
	case len(config.Interfaces) == 0:
		conn, err = config.Dial(ctx, "tcp", address)
	case pathIndex == anyPath:
		conn, pathIndex, err = dialAnyInterface(ctx, config.Interfaces, address)
	default:
		conn, err = config.Interfaces[pathIndex].dialTCP(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	transport := &monitoredConn{Conn: conn}
	return &link{
		endpoint: endpoint, server: server, token: token, roundTrip: time.Since(startedAt), connectedAt: time.Now(), pathIndex: max(pathIndex, 0),
		transport: transport, conn: transport, reader: bufio.NewReaderSize(transport, responseBufferBytes),
	}, nil
}

// dialSocket opens an upgraded link. The request carries first, a Hello or a Join, unless it is nil.
func dialSocket(ctx context.Context, config Config, endpoint Endpoint, token string, pathIndex int, stream string, first protocol.Frame) (*link, error) {
	link, err := dialLink(ctx, config, endpoint, token, pathIndex)
	if err != nil {
		return nil, err
	}
	defer link.closeOnCancel(ctx)()
	if link.server.Scheme == "https" {
		err = link.startTLS(ctx, config)
	}
	if err == nil {
		err = upgradeLink(ctx, link, stream, first)
	}
	if err != nil {
		defer link.close()
		return nil, link.explainError(err)
	}
	return link, nil
}

// dialAnyInterface returns the first connection that any interface opens.
func dialAnyInterface(ctx context.Context, interfaces []Interface, address string) (conn net.Conn, pathIndex int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn  net.Conn
		index int
		err   error
	}
	results := make(chan result)
	for index, candidate := range interfaces {
		go func() {
			conn, err := candidate.dialTCP(ctx, address)
			results <- result{conn, index, err}
		}()
	}
	for range interfaces {
		switch dialed := <-results; {
		case dialed.err != nil:
			err = errors.Join(err, dialed.err)
		case conn != nil:
			_ = dialed.conn.Close()
		default:
			conn, pathIndex = dialed.conn, dialed.index
			cancel()
		}
	}
	if conn == nil {
		return nil, 0, err
	}
	return conn, pathIndex, nil
}
