package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueFirstReleaseNodeShiftsDates(t *testing.T) {
	const message = "offset of a time after the anchors were dropped"
	knownissue.ExpectFailure(t, "K465", message)
	r := startRecorder(startCluster(t, 1))
	r.recordFor(10*time.Second, 1)
	r.RunFor(5 * time.Second)
	expected := r.findEnd(r.chunks[50].recordedAt, false).Offset
	legacy := r.resolveSnapshot("a/1").Record
	legacy.Anchors, legacy.History, legacy.Revision = nil, nil, record.Revision{Epoch: 100, Version: 1}
	legacy.SealOpenSegment(r.publisher.acked, record.FlagCounts{}, r.getTime())
	r.chooseRecord(legacy)
	require.Equal(t, expected, r.findEnd(r.chunks[50].recordedAt, false).Offset, message)
}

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
