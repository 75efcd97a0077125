package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

func TestStatusKeepsThePublishersEpochAfterAWriteBack(t *testing.T) {
	snapshot := read.Snapshot{Record: record.Record{Revision: record.Revision{Epoch: 7, Version: 3}, Open: &record.Descriptor{}}}
	require.EqualValues(t, 7, newStreamStatus(snapshot, nil).Epoch)
	snapshot.Record.Revision, snapshot.Record.MinTokenEpoch = record.Revision{Epoch: 12, Version: 1}, new(protocol.Epoch(7))
	require.EqualValues(t, 7, newStreamStatus(snapshot, nil).Epoch)
}
