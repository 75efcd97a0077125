package media_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

var seedCount = flag.Uint64("seed-count", 16, "number of streams in TestEveryOutputHasThePicturesAndTonesOfItsSource, which adds a quarter as many with jitter")

// endedSource is a broadcast that has ended.
type endedSource []protocol.Chunk

func (s endedSource) ReadChunks(context.Context) ([]protocol.Chunk, error) { return s, io.EOF }

func (endedSource) Close() {}

// readFeed returns what a reader of SRT or RTMP gets from a node whose feed starts at the first of chunks.
func readFeed(t *testing.T, chunks []protocol.Chunk) (frames []*demux.Frame) {
	synctest.Test(t, func(t *testing.T) {
		ctx, account := (&feed.Budget{MaxBytes: 1 << 30}).OpenAccount(t.Context())
		defer account.Close()
		shared := feed.New()
		subscription := shared.Subscribe()
		subscription.SkipToKeyframe()
		require.ErrorIs(t, shared.Run(ctx, endedSource(chunks), account), io.EOF)
		for batch, err := subscription.ReadFrames(ctx, nil); err == nil; batch, err = subscription.ReadFrames(ctx, nil) {
			frames = append(frames, batch...)
		}
	})
	return frames
}

func encodeMPEGTS(t *testing.T, chunks []protocol.Chunk) (output []byte) {
	var muxer mpegts.Muxer
	for _, frame := range readFeed(t, chunks) {
		output = muxer.AppendPayload(output, frame.Payload)
	}
	return output
}

func encodeFLV(t *testing.T, chunks []protocol.Chunk) []byte {
	const tagHeaderBytes = 11
	var muxer flv.Muxer
	output := []byte("FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00")
	for _, frame := range readFeed(t, chunks) {
		require.NoError(t, muxer.WriteFrame(frame, func(tag flv.Tag, sample *demux.Frame) (err error) {
			body := bytes.NewBuffer(bytes.Clone(tag.Body))
			if sample != nil {
				err = sample.WriteSample(body)
			}
			output = binary.BigEndian.AppendUint32(output, uint32(tag.Type)<<24|uint32(body.Len()))
			output = append(binary.BigEndian.AppendUint32(output, tag.Milliseconds<<8|tag.Milliseconds>>24), 0, 0, 0)
			output = binary.BigEndian.AppendUint32(append(output, body.Bytes()...), uint32(tagHeaderBytes+body.Len()))
			return err
		}))
	}
	return output
}

func yieldChunks(chunks []protocol.Chunk) mp4.Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		for _, chunk := range chunks {
			if !yield(chunk, nil) {
				return
			}
		}
	}
}

func encodeMP4(t *testing.T, chunks []protocol.Chunk) []byte {
	file, err := mp4.ScanFile(yieldChunks(chunks), func(protocol.Offset) mp4.Chunks { return yieldChunks(nil) }, nil, false, func(int) error { return nil })
	require.NoError(t, err)
	defer file.Close()
	var output bytes.Buffer
	require.NoError(t, file.Write(&output, yieldChunks(chunks)))
	return output.Bytes()
}

func drawKeyframeIndex(chunks []protocol.Chunk, seed uint64) int {
	random := rand.New(rand.NewPCG(seed, 1))
	for {
		if index := random.IntN(len(chunks) * 2 / 3); chunks[index].Flags&protocol.FlagKeyframe != 0 {
			return index
		}
	}
}

func TestEveryOutputHasThePicturesAndTonesOfItsSource(t *testing.T) {
	outputs := map[string]func(*testing.T, []protocol.Chunk) []byte{"SRT": encodeMPEGTS, "RTMP": encodeFLV, "MP4": encodeMP4}
	for streamIndex := range *seedCount * 5 / 4 {
		name, seed, generateStream := "seed ", streamIndex, mediatest.GenerateDistortedStream
		if streamIndex >= *seedCount {
			name, seed, generateStream = "jitter seed ", streamIndex-*seedCount, mediatest.GenerateJitteredStream
		}
		t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
			if streamIndex > 0 {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			stream := generateStream(t, seed)
			t.Log(stream.Distortions)
			t.Run("live.m3u8", func(t *testing.T) {
				nextIndex := 0
				for _, file := range recordLiveTimelines(t, stream.Chunks, seed) {
					startIndex, endIndex := stream.RequireContent(t, mediatest.DecodeFragments(t, file))
					require.Equal(t, nextIndex, startIndex, "the first picture of a timeline")
					nextIndex = endIndex
				}
				require.Equal(t, stream.CountPictures(), nextIndex, "the count of pictures")
			})
			for name, encodeOutput := range outputs {
				for _, chunkIndex := range []int{0, drawKeyframeIndex(stream.Chunks, seed)} {
					t.Run(fmt.Sprint(name, " from chunk ", chunkIndex), func(t *testing.T) {
						startIndex, endIndex := stream.RequireContent(t, mediatest.DecodeContent(t, encodeOutput(t, stream.Chunks[chunkIndex:]), name != "MP4"))
						require.Equal(t, chunkIndex == 0, startIndex == 0)
						require.Equal(t, stream.CountPictures(), endIndex)
					})
				}
			}
		})
	}
}
