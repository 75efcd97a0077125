package api

import (
	"context"
	"net/netip"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// startHealthRead asks the owner of snapshot. The result waits for the reply, and adds the health to a status.
func (s *Server) startHealthRead(ctx context.Context, snapshot read.Snapshot, includesAddresses bool) (addHealth func(*protocol.StreamStatus)) {
	replies := make(chan *protocol.PublisherHealth, 1)
	s.Loop.Run(func() {
		s.Engine.Ingest.ReadHealth(snapshot.Stream, snapshot.Record, func(health *protocol.PublisherHealth) { replies <- health })
	})
	return func(status *protocol.StreamStatus) {
		status.Connections = make([]protocol.ConnectionStatus, len(snapshot.Record.Connections))
		for index, connection := range snapshot.Record.Connections {
			status.Connections[index] = newConnectionStatus(connection, includesAddresses)
		}
		select {
		case status.Publisher = <-replies:
		case <-ctx.Done():
		}
		if status.Publisher != nil && status.Publisher.IsIdle {
			status.State, status.Publisher = protocol.StreamDisconnected, nil
		}
		if status.Publisher != nil {
			status.Publisher.Address = status.Connections[len(status.Connections)-1].Address
		}
	}
}

func newConnectionStatus(connection record.Connection, includesAddress bool) protocol.ConnectionStatus {
	status := protocol.ConnectionStatus{
		Epoch: connection.Epoch, Node: string(connection.Node), Protocol: connection.Protocol,
		StartedAt: time.UnixMilli(connection.StartedAt).UTC(), EndReason: connection.EndReason,
	}
	if connection.EndReason != "" {
		status.EndedAt = time.UnixMilli(connection.StartedAt + connection.DurationMilliseconds).UTC()
	}
	if address, isValid := netip.AddrFromSlice(connection.Address); isValid && includesAddress {
		status.Address = address.String()
	}
	return status
}
