package protocol

import "time"

// MaxLiveDelay is how far a live reader may fall behind before it skips to a keyframe. It exceeds a common keyframe
// interval, which is the age of a new reader's first chunk.
const MaxLiveDelay = 3 * time.Second

// StartsFrame reports whether a reader can skip after previous without truncating a frame. The chunks of one frame share its Timestamp.
func (h ChunkHeader) StartsFrame(previous ChunkHeader) bool {
	return h.Flags != 0 || h.Timestamp == 0 || h.Timestamp != previous.Timestamp
}
