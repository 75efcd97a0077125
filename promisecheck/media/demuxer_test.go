package media

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/promisecheck/history"
)

// muxPictures starts one picture before the timestamps wrap around.
func muxPictures(t *testing.T, pictureCount int) (data []byte) {
	muxer, err := NewMuxer(7, history.TickModulus-history.VideoFrameTicks)
	require.NoError(t, err)
	for range pictureCount {
		added, err := muxer.MuxNextPicture()
		require.NoError(t, err)
		data = append(data, added...)
	}
	return data
}

func demuxPictures(t *testing.T, data []byte) (pictures []history.Frame, audioCount int) {
	demuxer := Demuxer{OnFrame: func(frame history.Frame) {
		if frame.IsAudio {
			audioCount++
		} else {
			pictures = append(pictures, frame)
		}
	}}
	for piece := range slices.Chunk(data, 1000) {
		require.NoError(t, demuxer.AddBytes(piece))
	}
	demuxer.Flush(false)
	return pictures, audioCount
}

func TestDemuxerReturnsTheMuxersFrames(t *testing.T) {
	pictures, audioCount := demuxPictures(t, muxPictures(t, 8))
	require.Len(t, pictures, 8)
	require.Equal(t, 15, audioCount)
	for index, picture := range pictures {
		require.Equal(t, history.FrameID{ContentSeed: 7, Index: index}, picture.FrameID)
		require.Equal(t, history.ComputeChecksum(picture.GenerateFrame()), picture.Checksum)
		require.EqualValues(t, (history.TickModulus+(index-1)*history.VideoFrameTicks)%history.TickModulus, picture.DecodeTicks)
		require.EqualValues(t, (index+1)*history.VideoFrameTicks, picture.PresentationTicks)
	}
}

func TestDemuxerReturnsAPictureThatLacksAPacket(t *testing.T) {
	pictures, _ := demuxPictures(t, slices.Delete(muxPictures(t, 2), 10*packetBytes, 11*packetBytes))
	require.Len(t, pictures, 2)
	require.Equal(t, pictures[0].GetLength()-(packetBytes-4), pictures[0].Length)
}
