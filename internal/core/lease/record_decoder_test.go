package lease

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
)

func TestDecoderKeepsABoundedNumberOfRecentRecords(t *testing.T) {
	var decoder recordDecoder
	var encodings [][]byte
	for index := range 3 * maxDecodedRecords {
		encoded, err := cbor.Marshal(record.Record{ProposedAt: int64(index)})
		require.NoError(t, err)
		encodings = append(encodings, encoded)
		require.EqualValues(t, index, decoder.decodeRecord(encoded).ProposedAt)
		require.LessOrEqual(t, len(decoder.recent)+len(decoder.older), maxDecodedRecords)
	}
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for _, encoded := range encodings[len(encodings)-maxDecodedRecords/2:] {
			decoder.decodeRecord(encoded)
		}
	}))
	require.Zero(t, decoder.decodeRecord(nil))
}
