package mediatest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/protocol"
)

// SplitLog returns the chunks of a stream to which each of sessions was published.
func SplitLog(t testing.TB, sessions ...[]byte) (chunks []protocol.Chunk) {
	var offset protocol.Offset
	for _, input := range sessions {
		flags := protocol.FlagDiscontinuity
		chunker := media.NewChunker(func(written media.Chunk) error {
			chunk := protocol.NewChunk(offset, written.Payload)
			chunk.Timestamp, chunk.Flags = written.Timestamp, written.Flags|flags
			chunks, offset, flags = append(chunks, chunk), chunk.End(), 0
			return nil
		}, func(string) {})
		_, err := chunker.Write(input)
		require.NoError(t, err)
		require.NoError(t, chunker.Close())
	}
	return chunks
}

// Demultiplex returns all frames of chunks.
func Demultiplex(t testing.TB, chunks ...protocol.Chunk) (frames []demux.Frame) {
	var demuxer demux.Demuxer
	for _, chunk := range chunks {
		require.NoError(t, demuxer.AddChunk(chunk, CollectFrames(&frames)))
	}
	require.NoError(t, demuxer.Flush(CollectFrames(&frames)))
	return frames
}

// CollectFrames returns a function that appends to frames.
func CollectFrames(frames *[]demux.Frame) demux.VisitFunc {
	return func(frame demux.Frame) error {
		*frames = append(*frames, frame)
		return nil
	}
}
