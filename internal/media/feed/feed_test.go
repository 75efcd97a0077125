package feed_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	tenancy "github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const frameInterval = 40 * time.Millisecond

// pacedSource returns one chunk per frameInterval, and then finalErr.
type pacedSource struct {
	chunks   []protocol.Chunk
	finalErr error
}

func (s *pacedSource) ReadChunks(ctx context.Context) (chunks []protocol.Chunk, err error) {
	time.Sleep(frameInterval)
	if len(s.chunks) == 0 || ctx.Err() != nil {
		return nil, s.finalErr
	}
	chunks, s.chunks = s.chunks[:1], s.chunks[1:]
	return chunks, nil
}

func (s *pacedSource) Close() {}

// runWithHub runs test in virtual time, with streams of 200 pictures and a keyframe every 50.
func runWithHub(t *testing.T, budget *feed.Budget, finalErr error, test func(t *testing.T, hub *feed.Hub)) {
	chunks := mediatest.SplitLog(t, mediatest.Samples["regular"].Encode(t))
	synctest.Test(t, func(t *testing.T) {
		hub := feed.NewHub(func(context.Context, string) (feed.Source, error) {
			return &pacedSource{chunks, finalErr}, nil
		}, budget)
		t.Cleanup(func() {
			hub.Wait()
			require.Zero(t, budget.GetUsedBytes())
		})
		test(t, hub)
	})
}

func subscribe(t *testing.T, hub *feed.Hub, stream string) *feed.Subscription {
	subscription, release, err := hub.Subscribe(t.Context(), stream)
	require.NoError(t, err)
	t.Cleanup(release)
	return subscription
}

// readPictures returns the pictures of the batches until it has minCount.
func readPictures(t *testing.T, subscription *feed.Subscription, minCount int) (pictures []*demux.Frame, err error) {
	for len(pictures) < minCount && err == nil {
		var frames []*demux.Frame
		frames, err = subscription.ReadFrames(t.Context(), nil)
		pictures = append(pictures, slices.DeleteFunc(slices.Clone(frames), func(frame *demux.Frame) bool { return !frame.IsMainTrack() })...)
	}
	return pictures, err
}

func TestSubscribersShareFramesFromTheNextKeyframe(t *testing.T) {
	runWithHub(t, &feed.Budget{MaxBytes: 1 << 30}, io.EOF, func(t *testing.T, hub *feed.Hub) {
		first := subscribe(t, hub, "news")
		time.Sleep(10 * frameInterval)
		second := subscribe(t, hub, "news")
		require.Equal(t, 1, hub.CountFeeds())
		firstPictures, _ := readPictures(t, first, 1)
		pictures, err := readPictures(t, second, 200)
		require.ErrorIs(t, err, io.EOF)
		require.Len(t, pictures, 150)
		require.True(t, pictures[0].IsKeyframe)
		require.Same(t, firstPictures[0], pictures[0])
	})
}

func TestSlowSubscriberSkipsToTheLatestKeyframe(t *testing.T) {
	runWithHub(t, &feed.Budget{MaxBytes: 1 << 30}, io.EOF, func(t *testing.T, hub *feed.Hub) {
		subscription, skipCount := subscribe(t, hub, "news"), 0
		subscription.OnSkip = func() { skipCount++ }
		_, err := readPictures(t, subscription, 1)
		require.NoError(t, err)
		time.Sleep(110 * frameInterval)
		pictures, _ := readPictures(t, subscription, 200)
		require.Equal(t, []any{1, 50, true}, []any{skipCount, len(pictures), pictures[0].IsKeyframe})
	})
}

func TestDeletionEndsASubscriberBeforeItsRemainingFrames(t *testing.T) {
	errDeleted := protocol.Errorf(protocol.CodeNotFound, "deleted")
	runWithHub(t, &feed.Budget{MaxBytes: 1 << 30}, errDeleted, func(t *testing.T, hub *feed.Hub) {
		subscription := subscribe(t, hub, "news")
		time.Sleep(210 * frameInterval)
		pictures, err := readPictures(t, subscription, 1)
		require.ErrorIs(t, err, errDeleted)
		require.Empty(t, pictures)
		require.Zero(t, hub.CountFeeds())
	})
}

func TestBudgetRefusesAFurtherStreamAndEvictsTheLargestAccount(t *testing.T) {
	budget := &feed.Budget{MaxBytes: 1 << 30}
	runWithHub(t, budget, io.EOF, func(t *testing.T, hub *feed.Hub) {
		admitted := subscribe(t, hub, "news")
		ctx, other := budget.OpenAccount(t.Context())
		defer other.Close()
		require.NoError(t, other.ChargeStep(ctx, 1<<30))
		_, _, err := hub.Subscribe(t.Context(), "sports")
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		subscribe(t, hub, "news") // A further reader of an admitted stream needs no memory.
		_, err = readPictures(t, admitted, 200)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(context.Cause(ctx)))
	})
}

func TestTenantThatHoldsMostYieldsToOthers(t *testing.T) {
	budget := &feed.Budget{MaxBytes: 100 << 20}
	runWithHub(t, budget, io.EOF, func(t *testing.T, hub *feed.Hub) {
		chargeTenant := func(tenant string, byteCount int) context.Context {
			ctx, account := budget.OpenAccount(tenancy.WithTenant(t.Context(), tenant))
			t.Cleanup(account.Close)
			require.NoError(t, account.ChargeStep(ctx, byteCount))
			return ctx
		}
		for range 14 {
			require.NoError(t, budget.CheckAdmission("site"))
			chargeTenant("site", 5<<20)
		}
		largest := chargeTenant("site", 10<<20)
		_, _, err := hub.Subscribe(tenancy.WithTenant(t.Context(), "site"), "news")
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		_, release, err := hub.Subscribe(tenancy.WithTenant(t.Context(), "other"), "news")
		require.NoError(t, err)
		release()
		require.NoError(t, largest.Err())
		chargeTenant("other", 25<<20)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(context.Cause(largest)))
	})
}

func TestStreamThatOutgrowsTheBudgetLosesItsSubscribers(t *testing.T) {
	runWithHub(t, &feed.Budget{MaxBytes: 64 << 10}, io.EOF, func(t *testing.T, hub *feed.Hub) {
		_, err := readPictures(t, subscribe(t, hub, "news"), 200)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	})
}

func TestSlowSubscribersAreChargedAndEvicted(t *testing.T) {
	const frameCount, frameBytes = 40, 4 << 20
	keyframe := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 1, 1))
	payload := mediatest.Demultiplex(t, protocol.NewChunk(0, keyframe))[0].Payload
	payload.Data = append(payload.Data, bytes.Repeat([]byte{0x55}, frameBytes)...)
	synctest.Test(t, func(t *testing.T) {
		var muxer mpegts.Muxer
		budget := &feed.Budget{MaxBytes: 1 << 30}
		hub := feed.NewHub(func(context.Context, string) (feed.Source, error) {
			return generatedSource(func() []byte {
				payload.DecodeTicks += mpegts.ClockRate
				payload.PresentationTicks = payload.DecodeTicks
				return muxer.AppendPayload(nil, payload)
			}), nil
		}, budget)
		t.Cleanup(hub.Wait)
		prompt := subscribe(t, hub, "news")
		prompt.SetEvictionHandler(func(cause error) { t.Errorf("a subscriber that reads every frame was evicted: %v", cause) })
		var evictionCount, maxUsedBytes atomic.Int64
		for range frameCount {
			stalled, release, err := hub.Subscribe(t.Context(), "news")
			require.NoError(t, err)
			t.Cleanup(release)
			stalled.SetEvictionHandler(func(error) { evictionCount.Add(1); go release() })
			for _, subscription := range []*feed.Subscription{stalled, prompt} {
				_, err = readPictures(t, subscription, 1)
				require.NoError(t, err)
			}
			prompt.SkipToKeyframe()
			synctest.Wait()
			maxUsedBytes.Store(max(maxUsedBytes.Load(), budget.GetUsedBytes()))
		}
		require.Positive(t, evictionCount.Load())
		require.InDelta(t, 90<<20, maxUsedBytes.Load(), 16<<20)
	})
}

// generatedSource returns one chunk per second.
type generatedSource func() []byte

func (s generatedSource) ReadChunks(ctx context.Context) ([]protocol.Chunk, error) {
	time.Sleep(time.Second)
	return []protocol.Chunk{{Payload: s()}}, context.Cause(ctx)
}

func (generatedSource) Close() {}
