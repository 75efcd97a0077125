package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestBufferIsRecycledOnlyWhenNothingRefersToIt(t *testing.T) {
	for _, test := range []struct {
		steps         []string
		expectedCount int
	}{
		{[]string{"sync", "commit", "commit"}, 1},
		{[]string{"sync", "renew"}, 0},
		{[]string{"commit"}, 0},
		{[]string{"commit", "sync", "renew"}, 1},
		{[]string{"sync", "read tail", "commit"}, 0},
		{[]string{"add reader", "commit", "remove reader", "sync", "renew"}, 0},
	} {
		s := openTestSegment()
		node, replica, key := s.GetNode("b/1"), s.replicas["b/1"], record.SegmentKey{Stream: testStream, ID: s.descriptor.ID}
		deliverAppend := func(message Append) {
			message.Key, message.Boot = key, node.Env.Boot
			node.Run(func() { replica.handleAppend(env.Sender{Node: "a/1"}, &message) })
		}
		recycleCount, hasReaders := 0, false
		replica.HasReaders = func(string) bool { return hasReaders }
		deliverAppend(Append{Chunks: []protocol.Chunk{protocol.NewChunk(0, make([]byte, 100))}, recycle: func() { recycleCount++ }})
		actions := map[string]func(){
			"sync":   func() { s.RunFor(100 * time.Millisecond) },
			"renew":  func() { deliverAppend(Append{}) },
			"commit": func() { deliverAppend(Append{Watermark: 100}) },
			"read tail": func() {
				replica.handleReadTail(env.Sender{}, &ReadTail{Key: key, End: 100}, func(*ReadTailReply) {})
			},
			"add reader":    func() { hasReaders = true },
			"remove reader": func() { hasReaders = false },
		}
		for _, step := range test.steps {
			actions[step]()
		}
		require.Equal(t, test.expectedCount, recycleCount, "steps=%q", test.steps)
	}
}
