package media_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"sort"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/forward"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/llhls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/protocol"
)

// fixedWorkBytes covers the buffers of an output, and one audio PES packet with the most frames.
const fixedWorkBytes = 48 << 20

// chunkLog is the hls.Log of one open segment, and a feed.Source of one batch.
type chunkLog struct {
	hls.Log
	chunks []protocol.Chunk
	// endErr follows the batch. If it is nil, the broadcast stays open.
	endErr  error
	wasRead bool
}

func (l *chunkLog) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	if !l.wasRead {
		l.wasRead = true
		time.Sleep(time.Millisecond) // In virtual time, every subscriber then starts at the first frame.
		return l.chunks, nil
	}
	if l.endErr == nil {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	return nil, l.endErr
}

func (*chunkLog) Close()             {}
func (*chunkLog) GetTime() time.Time { return time.Now() }

func (l *chunkLog) ResolveSnapshot(_ context.Context, stream string) (read.Snapshot, error) {
	return read.Snapshot{Stream: stream, Record: record.Record{Open: &record.Descriptor{}}, CommittedOffset: l.chunks[len(l.chunks)-1].End()}, nil
}

func (*chunkLog) ListSealedSegments(context.Context, read.Snapshot, protocol.Offset, int) ([]record.Descriptor, error) {
	return nil, nil
}

func (*chunkLog) FindBroadcast(context.Context, read.Snapshot, protocol.Offset) (record.Broadcast, error) {
	return record.Broadcast{}, nil
}

func (l *chunkLog) FetchMarks(ctx context.Context, source read.SegmentRange) ([]protocol.ChunkHeader, error) {
	var headers []protocol.ChunkHeader
	for chunk := range l.ReadRange(ctx, "", source.From, source.End) {
		headers = append(headers, chunk.ChunkHeader)
	}
	return read.SelectMarks(headers), nil
}

func (l *chunkLog) ReadRange(_ context.Context, _ string, from, end protocol.Offset) iter.Seq2[protocol.Chunk, error] {
	return func(yield func(protocol.Chunk, error) bool) {
		for _, chunk := range l.chunks[sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].End() > from }):] {
			if chunk.Offset >= end || !yield(chunk, nil) {
				return
			}
		}
	}
}

func (l *chunkLog) openBroadcast(context.Context, string, protocol.Offset, protocol.Offset) (feed.Source, error) {
	return l, nil
}

// forEachOddStream runs test with two seeds of each shape, or one in a short run.
func forEachOddStream(t *testing.T, test func(t *testing.T, stream mediatest.OddStream)) {
	seeds := []uint64{1, 2}
	if testing.Short() {
		seeds = seeds[:1]
	}
	for _, shape := range slices.Sorted(maps.Keys(mediatest.OddShapes)) {
		for _, seed := range seeds {
			t.Run(fmt.Sprintf("%s/seed=%d", shape, seed), func(t *testing.T) { test(t, mediatest.GenerateOddStream(shape, seed)) })
		}
	}
}

func chunkOddStream(t *testing.T, chunks []protocol.Chunk, newChunker func(func(media.Chunk) error, func(string)) *media.Chunker) error {
	storedBytes := 0
	chunker := newChunker(func(chunk media.Chunk) error { storedBytes += len(chunk.Payload); return nil }, func(string) {})
	for _, chunk := range chunks {
		_, _ = chunker.Write(chunk.Payload) // Close returns the error.
	}
	err := chunker.Close()
	require.LessOrEqual(t, storedBytes, 2*mpegts.MaxCopiedSetBytes+8*protocol.CountPayloadBytes(chunks))
	return err
}

func writeMP4(t *testing.T, chunks []protocol.Chunk, isThumbnail bool, charge mp4.ChargeFunc) error {
	log := &chunkLog{chunks: chunks}
	readRange := func(from protocol.Offset) mp4.Chunks { return log.ReadRange(t.Context(), "", from, read.NoEnd) }
	file, err := mp4.ScanFile(readRange(0), readRange, nil, isThumbnail, charge)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Write(io.Discard, readRange(0))
}

func ignoreCharge(int) error { return nil }

func readReplay(t *testing.T, chunks []protocol.Chunk) error {
	service := hls.NewService(&chunkLog{chunks: chunks})
	var segments []hls.Segment
	for _, kind := range []hls.Kind{hls.Live, hls.Replay} {
		segments = nil
		_, err := service.BuildPlaylist(t.Context(), hls.Selection{Stream: "odd", Kind: kind}, func(segment hls.Segment, _ time.Time) string {
			segments = append(segments, segment)
			return "segment.ts"
		})
		if err != nil {
			return err
		}
	}
	for _, segment := range segments[:min(len(segments), 20)] {
		content, err := service.PrepareSegment(t.Context(), "odd", segment.Start, segment.End)
		if err == nil {
			err = service.WriteSegment(t.Context(), content, func([]byte) error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startIndex makes a window start at the first chunk.
type startIndex struct{}

func (startIndex) ListRecentSegments(context.Context, string, time.Duration, func([]hls.RecentSegment) bool) (hls.RecentSegments, error) {
	return hls.RecentSegments{Segments: []hls.RecentSegment{{}}}, nil
}

func (startIndex) FindEarlierSets(context.Context, string, mpegts.Codec, protocol.Offset) (mpegts.ParameterSets, error) {
	return nil, nil
}

func (startIndex) FindEarlierAudio(context.Context, string, protocol.Offset) (start, end protocol.Offset, err error) {
	return 0, 0, nil
}

// readLivePlaylist calls inspect while the window is open.
func readLivePlaylist(t *testing.T, chunks []protocol.Chunk, inspect func(*feed.Budget)) (err error) {
	synctest.Test(t, func(t *testing.T) {
		log, budget := &chunkLog{chunks: chunks}, &feed.Budget{MaxBytes: math.MaxInt64}
		service := llhls.NewService(llhls.Config{OpenBroadcast: log.openBroadcast, Budget: budget, Log: log, Index: startIndex{}})
		defer service.Close()
		_, _ = service.GetPlaylist(t.Context(), "odd", nil) // It opens the window, which may not have reached the odd part.
		synctest.Wait()
		inspect(budget)
		var playlist *llhls.Playlist
		log.wasRead = false // A window that has failed starts again.
		playlist, err = service.GetPlaylist(t.Context(), "odd", nil)
		if err == nil {
			require.Less(t, len(playlist.GetText("", time.Time{}, func(llhls.File, time.Time) string { return "" })), 1<<20)
		}
	})
	return err
}

// closingListener closes a connection at the end of its publication, for which package forward would wait.
type closingListener struct{ net.Listener }

type closingConn struct {
	net.Conn
	hasEnded bool
}

func (l closingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &closingConn{Conn: conn}, err
}

func (c *closingConn) Read(data []byte) (int, error) {
	if c.hasEnded {
		return 0, io.EOF
	}
	byteCount, err := c.Conn.Read(data)
	c.hasEnded = bytes.Contains(data[:byteCount], []byte("deleteStream"))
	return byteCount, err
}

// forwardToListener also covers direct ingest over RTMP, whose listener the agent shares.
func forwardToListener(t *testing.T, chunks []protocol.Chunk) error {
	listener, err := rtmp.Listen("127.0.0.1:0", func(listener net.Listener) net.Listener { return closingListener{listener} })
	require.NoError(t, err)
	mediatest.StartRecorder(t, listener)
	targets, err := forward.ParseTargets([]string{"rtmp://" + listener.Addr().String() + "/live/odd"})
	require.NoError(t, err)
	return forward.Run(t.Context(), &chunkLog{chunks: chunks, endErr: io.EOF}, targets, func(string) {})
}

// Packages rtmp and srt test their senders with the same streams.
func TestWorkIsLinearInOddStreams(t *testing.T) {
	paths := map[string]func(*testing.T, []protocol.Chunk) error{
		"agent": func(t *testing.T, chunks []protocol.Chunk) error { return chunkOddStream(t, chunks, media.NewChunker) },
		"direct ingest": func(t *testing.T, chunks []protocol.Chunk) error {
			return chunkOddStream(t, chunks, media.NewStrictChunker)
		},
		"mp4":        func(t *testing.T, chunks []protocol.Chunk) error { return writeMP4(t, chunks, false, ignoreCharge) },
		"thumbnail":  func(t *testing.T, chunks []protocol.Chunk) error { return writeMP4(t, chunks, true, ignoreCharge) },
		"index.m3u8": readReplay,
		"live.m3u8": func(t *testing.T, chunks []protocol.Chunk) error {
			return readLivePlaylist(t, chunks, func(*feed.Budget) {})
		},
		"forward": forwardToListener,
	}
	namesLimit := regexp.MustCompile(`more than \d+|exceed \d+|codec changes`)
	forEachOddStream(t, func(t *testing.T, stream mediatest.OddStream) {
		for name, run := range paths {
			t.Run(name, func(t *testing.T) {
				var err error
				allocatedBytes := mediatest.CountAllocatedBytes(func() { err = run(t, stream.Chunks) })
				require.Less(t, allocatedBytes, fixedWorkBytes+stream.MaxWorkRatio*protocol.CountPayloadBytes(stream.Chunks))
				if err != nil {
					require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err), "%v", err)
					require.Regexp(t, namesLimit, err.Error())
				}
			})
		}
	})
}

func TestBudgetCountsTheMemoryOfOddStreams(t *testing.T) {
	const unchargedBytes = 1 << 20
	forEachOddStream(t, func(t *testing.T, stream mediatest.OddStream) {
		initialBytes := mediatest.MeasureHeap()
		_ = readLivePlaylist(t, stream.Chunks, func(budget *feed.Budget) { // TestWorkIsLinearInOddStreams checks the result.
			require.Less(t, mediatest.MeasureHeap()-initialBytes, int(budget.GetUsedBytes())+unchargedBytes)
		})
		maxHeldBytes := 0
		_ = writeMP4(t, stream.Chunks, false, func(heldBytes int) error {
			if heldBytes > 2*maxHeldBytes {
				maxHeldBytes = heldBytes
				require.Less(t, mediatest.MeasureHeap()-initialBytes, 2*heldBytes+unchargedBytes)
			}
			return nil
		})
		require.Less(t, maxHeldBytes, mp4.MaxUsualHeldBytes)
	})
}

func TestLargestPicturesFitTheMemoryOfAnMP4File(t *testing.T) {
	frames := mediatest.ListOddFrames("constant time")
	template := frames[slices.IndexFunc(frames, (*demux.Frame).IsJoinPoint)].Payload
	for _, pictureBytes := range []int{2 << 20, 4_200_000, 6_000_000, 8<<20 - 1000} {
		var muxer mpegts.Muxer
		var data []byte
		payload := template
		payload.Data = slices.Concat(payload.Data, bytes.Repeat([]byte{0x55}, pictureBytes))
		for range 3 {
			payload.DecodeTicks += mpegts.ClockRate
			payload.PresentationTicks = payload.DecodeTicks
			data = muxer.AppendPayload(data, payload)
		}
		var chunks []protocol.Chunk
		for part := range slices.Chunk(data, protocol.MaxPayloadBytes) {
			chunks = append(chunks, protocol.NewChunk(protocol.Offset(len(chunks)*protocol.MaxPayloadBytes), part))
		}
		maxHeldBytes := 0
		require.NoError(t, writeMP4(t, chunks, false, func(heldBytes int) error { maxHeldBytes = max(maxHeldBytes, heldBytes); return nil }))
		require.Greater(t, maxHeldBytes, pictureBytes)
		require.Less(t, maxHeldBytes, mp4.MaxUsualHeldBytes)
	}
}

func TestMP4WorkStopsAtTheFirstRefusedStep(t *testing.T) {
	chunks, stepCount := mediatest.GenerateOddStream("changing audio formats", 1).Chunks, 0
	require.NoError(t, writeMP4(t, chunks, false, func(int) error { stepCount++; return nil }))
	for lastStep := 1; lastStep <= stepCount; lastStep += stepCount / 20 {
		calledCount := 0
		require.ErrorIs(t, writeMP4(t, chunks, false, func(int) error {
			calledCount++
			if calledCount >= lastStep {
				return context.Canceled
			}
			return nil
		}), context.Canceled)
		require.Equal(t, lastStep, calledCount)
	}
}

func FuzzOutputs(f *testing.F) {
	for _, data := range mediatest.ListOddPrefixes() {
		f.Add(data, uint8(1))
	}
	f.Fuzz(func(t *testing.T, data []byte, flags uint8) {
		var chunks []protocol.Chunk
		for payload := range slices.Chunk(append(data, 0), 3*mpegts.PacketBytes) {
			chunk := protocol.NewChunk(protocol.Offset(len(chunks)*3*mpegts.PacketBytes), payload)
			chunk.Flags = protocol.ChunkFlags(int(flags) >> (len(chunks) % 8) & 7)
			chunks = append(chunks, chunk)
		}
		// Any input may be refused. The test is for panics, hangs and the bound of the stored bytes.
		_, _ = writeMP4(t, chunks, false, ignoreCharge), readLivePlaylist(t, chunks, func(*feed.Budget) {})
		_ = chunkOddStream(t, chunks, media.NewStrictChunker)
	})
}
