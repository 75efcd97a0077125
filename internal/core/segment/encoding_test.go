package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func FuzzDecodeAppend(f *testing.F) {
	key := record.SegmentKey{Stream: testStream, ID: record.SegmentID{Epoch: 300, Version: 2}}
	f.Add((&Append{Key: key, Start: 1, Boot: 1 << 63, Watermark: 5, Chunks: []protocol.Chunk{protocol.NewChunk(5, []byte("frame"))}}).AppendEncoding(nil))
	f.Add((&AppendAck{Key: key, Status: AppendFenced, Synced: 10}).AppendEncoding(nil))
	f.Add([]byte{200, 'a'})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]env.BinaryMessage{{&Append{}, &Append{}}, {&AppendAck{}, &AppendAck{}}} {
			if decoded, reencoded := pair[0], pair[1]; decoded.Decode(data) == nil {
				require.NoError(t, reencoded.Decode(decoded.AppendEncoding(nil)))
				require.Equal(t, decoded, reencoded)
			}
		}
	})
}

func TestDecodeAppendVerifiesPayload(t *testing.T) {
	encoded := (&Append{Chunks: []protocol.Chunk{protocol.NewChunk(0, []byte("frame"))}}).AppendEncoding(nil)
	encoded[len(encoded)-1] ^= 1
	require.Equal(t, protocol.CodeBadChecksum, protocol.GetCode(new(Append).Decode(encoded)))
}

func TestAppendAckHasADeviceDelay(t *testing.T) {
	ack := AppendAck{Synced: 10, Feedback: flow.Feedback{ReceiverDelay: time.Second, DeviceDelay: 50 * time.Millisecond, SchedulingDelay: 70 * time.Millisecond}}
	encoded := ack.AppendEncoding(nil)
	var decoded AppendAck
	require.NoError(t, decoded.Decode(encoded))
	require.Equal(t, ack, decoded)

	require.NoError(t, decoded.Decode(encoded[:len(encoded)-1]), "release 0.4 sends no scheduling delay")
	ack.Feedback.SchedulingDelay = 0
	require.Equal(t, ack, decoded)
}
