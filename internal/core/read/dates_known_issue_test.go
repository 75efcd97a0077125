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

func TestKnownIssueSessionOverlapsAPredecessorWithoutReports(t *testing.T) {
	knownissue.ExpectFailure(t, "K540", overlapMessage)
	startRecorder(startCluster(t, 1)).requireNoOverlapAfterABurst(0)
}

func TestKnownIssueTwoSecondsAfterASleepKeepAnEarlyDate(t *testing.T) {
	const message = "count of chunks dated before the end of the sleep"
	knownissue.ExpectFailure(t, "K1023", message)
	r := startRecorder(startCluster(t, 1))
	r.sendsReports = true
	r.recordFor(10*time.Second, 1)
	r.RunFor(20 * time.Second)
	index := len(r.chunks)
	r.addChunk(r.getTime())
	r.recordFor(2*time.Second, 1)
	r.publisher.endStream()
	require.InDelta(t, index, int(r.findEnd(r.chunks[index].recordedAt, false).Offset/chunkBytes), 2, message)
}
