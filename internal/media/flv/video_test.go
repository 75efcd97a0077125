package flv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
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

// restartEncoder returns the tags of two encoders with different sizes, and the hashes of their pictures. The second one's
// sequence header is in Annex B, and precedes the last earlyCount frames of the first.
func restartEncoder(t *testing.T, convertFirst, convertSecond func([][]byte) [][]byte, earlyCount int) (tags []Tag, expected [][]string) {
	first, second := encodeTags(t, h264Options+"-bf 0"), encodeTags(t, h264Options+"-bf 0 -s 96x64")
	expected = [][]string{slices.Concat(hashTags(t, first)[0], hashTags(t, second)[0])}
	header := replacePayload(*findHeader(second, TypeVideo), prefixStartCodes(longStartCode, listParameterSets(second)))
	tags, second = reframeVideo(first, convertFirst), reframeVideo(removeHeader(second, TypeVideo), convertSecond)
	frameIndexes := listFrameIndexes(tags, TypeVideo)
	tags = slices.Insert(tags, frameIndexes[len(frameIndexes)-1-earlyCount]+1, header)
	for _, tag := range second {
		tags = append(tags, Tag{tag.Type, tag.Milliseconds + 3000, tag.Body})
	}
	return tags, expected
}

func TestRestartedEncoderKeepsEveryFrameInAnyFraming(t *testing.T) {
	framings := map[string]func([][]byte) [][]byte{
		"lengths": func(units [][]byte) [][]byte { return [][]byte{prefixLengths(4, units...)} },
		"long":    func(units [][]byte) [][]byte { return [][]byte{prefixStartCodes(longStartCode, units)} },
		"short":   func(units [][]byte) [][]byte { return [][]byte{prefixStartCodes(longStartCode[1:], units)} },
	}
	for firstName, convertFirst := range framings {
		for secondName, convertSecond := range framings {
			for _, earlyCount := range []int{0, 20} {
				runParallel(t, fmt.Sprint(firstName, ",", secondName, ",", earlyCount), func(t *testing.T) {
					tags, expected := restartEncoder(t, convertFirst, convertSecond, earlyCount)
					var output bytes.Buffer
					remuxer := NewRemuxer(&output, func(text string) { t.Error(text) })
					remuxer.DefersConfiguration = earlyCount > 0
					for _, tag := range tags {
						require.NoError(t, remuxer.WriteTag(tag))
					}
					require.NoError(t, remuxer.Close())
					requireEqualFrames(t, expected, output.Bytes())
				})
			}
		}
	}
}

func TestCopiesOfParameterSetsAreLinearInTheInput(t *testing.T) {
	const frameCount = 1000
	converter, keyframeSlice := newH264Converter(), []byte{0x65, 0x88, 0x84}
	units := [][]byte{{0x67, 0x64, 0, 0x0b, 0xac}}
	for id := range byte(15) {
		units = append(units, append([]byte{0x68, (id + 16) >> 1, (id+16)<<7 | 0x7f}, bytes.Repeat([]byte{0x55}, 4000)...))
	}
	outputBytes := 0
	for range frameCount {
		converted, err := converter.convertFrame(packet{data: prefixLengths(4, append(units, keyframeSlice)...)})
		require.NoError(t, err)
		outputBytes, units = outputBytes+len(converted.data), nil
	}
	require.InDelta(t, frameCount*mpegts.PacketBytes*mpegts.MaxSetCopyRatio, outputBytes, 2*mpegts.MaxCopiedSetBytes)
}
