package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueFastUploadIsDatedInTheFuture(t *testing.T) {
	const message = "count of chunks dated before the end of the upload"
	knownissue.ExpectFailure(t, "K37", message)
	r := startRecorder(startCluster(t, 1))
	r.recordUntil(r.getTime().Add(time.Minute))
	r.sendChunks(len(r.chunks))
	r.publisher.endStream()
	require.EqualValues(t, len(r.chunks)*chunkBytes, r.publisher.acked)
	r.RunFor(time.Second)
	require.Equal(t, len(r.chunks), int(r.findEnd(r.getTime(), false).Offset/chunkBytes), message)
}
