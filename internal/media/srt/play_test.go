package srt

import (
	"context"
	"io"
	"math"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const playedFrameTicks = mpegts.ClockRate / 25

// fakePlayer is the handler, player and source of one reader. It plays its chunks in real time.
type fakePlayer struct {
	media.Handler
	chunks    []protocol.Chunk
	skipCount atomic.Int32
}

func (p *fakePlayer) GetPlayer() media.Player { return p }

func (p *fakePlayer) PlayStream(ctx context.Context, _ media.Request, send media.SendFunc) error {
	frames := feed.New()
	subscription := frames.Subscribe()
	subscription.SkipToKeyframe()
	subscription.OnSkip = func() { p.skipCount.Add(1) }
	ctx, account := (&feed.Budget{MaxBytes: math.MaxInt64}).OpenAccount(ctx)
	defer account.Close()
	var runner sync.WaitGroup
	defer runner.Wait()
	runner.Go(func() { _ = frames.Run(ctx, p, account) }) // The subscription gets the error.
	return send(ctx, subscription)
}

func (p *fakePlayer) ReadChunks(context.Context) (chunks []protocol.Chunk, err error) {
	if len(p.chunks) == 0 {
		return nil, io.EOF
	}
	time.Sleep(mpegts.ConvertTicks(playedFrameTicks))
	chunks, p.chunks = p.chunks[:1], p.chunks[1:]
	return chunks, nil
}

func (p *fakePlayer) Close() {}

// receiveWithLibsrt returns the pictures that ffmpeg receives of a stream with frameCount.
func receiveWithLibsrt(t *testing.T, frameCount int, isDropped func(datagram []byte) bool) (frames []demux.Frame, skipCount int32) {
	listener, err := Listen("127.0.0.1:0", "")
	require.NoError(t, err)
	player := &fakePlayer{chunks: mediatest.SplitLog(t, mediatest.MuxFrames(t, mediatest.GenerateFrames(0, frameCount, 25)))}
	mediatest.ServeListener(t, listener, player)
	relay := startRelay(t, listener.Addr(), func(datagram []byte) (time.Duration, bool) { return 0, isDropped(datagram) })
	url := "srt://" + relay.String() + "?streamid=read:news:token&latency=1000000&connect_timeout=30000"
	output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-nostdin -f data -i "+url+" -map 0 -c copy -f data -")...).Output()
	require.NoError(t, err)
	return mediatest.Demultiplex(t, protocol.NewChunk(0, output)), player.skipCount.Load()
}

func TestLibsrtReceivesEveryFrameOverALossyLink(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	const frameCount = 75
	frames, _ := receiveWithLibsrt(t, frameCount, func(datagram []byte) bool {
		messageNumber, isRetransmitted := parseDataHeader(datagram)
		return !isRetransmitted && (messageNumber%5 == 3 || messageNumber > frameCount-5) // No later packet reveals the loss of the last ones.
	})
	require.Len(t, frames, frameCount)
}

func TestReaderThatAcknowledgesNothingForAWhileSkipsToAKeyframe(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	getOutageStart := sync.OnceValue(time.Now)
	frames, skipCount := receiveWithLibsrt(t, 225, func(datagram []byte) bool {
		messageNumber, _ := parseDataHeader(datagram)
		return messageNumber > 10 && time.Since(getOutageStart()) < 6*time.Second
	})
	require.Equal(t, int32(1), skipCount)
	lastGap := len(frames) - 1
	for frames[lastGap].DecodeTicks-frames[lastGap-1].DecodeTicks == playedFrameTicks {
		lastGap--
	}
	require.True(t, frames[lastGap].IsKeyframe)
	require.Equal(t, int64(224*playedFrameTicks), frames[len(frames)-1].DecodeTicks-frames[0].DecodeTicks)
}
