package segment

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// receiveBuffer holds the payloads of one Append, whose chunks end at end.
type receiveBuffer struct {
	end     protocol.Offset
	recycle func()
}

// SetRecycler implements env.RecyclableMessage.
func (a *Append) SetRecycler(recycle func()) { a.recycle = recycle }

// recycleBuffers recycles the payloads that neither the store nor uncommitted refers to any more.
func (s *replicaSegment) recycleBuffers() {
	count := 0
	for ; count < len(s.buffers) && s.buffers[count].end <= min(s.synced, s.watermark); count++ {
		s.buffers[count].recycle()
	}
	s.buffers = slices.Delete(s.buffers, 0, count)
}

// shareUncommitted returns the uncommitted chunks for use outside the replica. It leaves their
// payloads to the garbage collector.
func (s *replicaSegment) shareUncommitted() []protocol.Chunk {
	s.buffers = nil
	return s.uncommitted
}
