package forward

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

// refusingServer accepts the publish command, and then refuses the first chunk.
type refusingServer struct{ mediatest.Recorder }

func (s *refusingServer) OpenSink(context.Context, media.Request) (media.Sink, error) { return s, nil }

func (*refusingServer) WriteChunk(media.Chunk) error { return errors.New("wrong password") }

// gatedSource returns its chunks, and io.EOF once ended is closed.
type gatedSource struct {
	chunks []protocol.Chunk
	ended  chan struct{}
}

func (s *gatedSource) ReadChunks(context.Context) (chunks []protocol.Chunk, err error) {
	if s.chunks == nil {
		<-s.ended
		return nil, io.EOF
	}
	chunks, s.chunks = s.chunks, nil
	return chunks, nil
}

func (*gatedSource) Close() {}

func TestKnownIssueRunFailsIfATargetRefusesAllMedia(t *testing.T) {
	const message = "Run succeeded without delivery"
	knownissue.ExpectFailure(t, "K1628", message)
	listener, err := rtmp.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	mediatest.ServeListener(t, listener, new(refusingServer))
	targets, err := ParseTargets([]string{"rtmp://" + listener.Addr().String() + "/live/news"})
	require.NoError(t, err)
	source := &gatedSource{mediatest.SplitLog(t, mediatest.Samples["video-only"].Encode(t)), make(chan struct{})}
	endSource := sync.OnceFunc(func() { close(source.ended) })
	require.Error(t, Run(t.Context(), source, targets, func(text string) {
		t.Log(text)
		if strings.Contains(text, "retrying") {
			endSource()
		}
	}), message)
}
