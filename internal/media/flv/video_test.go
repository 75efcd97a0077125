package flv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyframeFlagCountsOnlyOnAnIntraSlice(t *testing.T) {
	const flaggedFrame, predictedSlice, intraSlice = "\x17\x01\x00\x00\x00\x00\x00\x00\x02", "\x41\x9a", "\x41\x88"
	tags := append(generateVideoTags(0), Tag{TypeVideo, 40, []byte(flaggedFrame + predictedSlice)}, Tag{TypeVideo, 80, []byte(flaggedFrame + intraSlice)})
	packets, _ := listFramePackets(remuxTags(t, tags), firstVideoPID)
	var indicators []bool
	for _, packet := range packets {
		indicators = append(indicators, packet.IsRandomAccess())
	}
	require.Equal(t, []bool{true, false, true}, indicators)
}
