package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueCorruptLastRecordIsReportedAfterAPowerLoss(t *testing.T) {
	knownissue.ExpectFailure(t, "K1433", "an acked chunk was dropped as a torn write")
	files := newFaultFS()
	key, chunks := newKey("a"), generateChunks(1, 0, 1, 100)
	require.NoError(t, <-openTestStore(t, files).startAppend(key, chunks))
	files = files.cloneAfterCrash(0, 0)
	flipPayloadBit(t, files, chunks[0])

	_, err := openTestStore(t, files).readFrom(key, 0)
	require.ErrorIs(t, err, env.ErrCorrupt, "an acked chunk was dropped as a torn write")
}
