package flv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// ffmpeg options for encodeTags. Video has a keyframe every second.
const (
	h264Options = "-map 0 -c:v libx264 -preset veryfast -g 25 -sc_threshold 0 "
	h265Options = "-map 0 -c:v libx265 -preset ultrafast -x265-params keyint=25:pools=none:log-level=error "
	aacOptions  = "-map 1 -c:a aac "

	fileHeader        = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
	legacyHeaderBytes = 5
	longStartCode     = "\x00\x00\x00\x01"
)

var filesByOptions sync.Map

// encodeFile returns 3 s of media at 25 frames per second.
func encodeFile(t testing.TB, options string) []byte {
	file, found := filesByOptions.Load(options)
	if !found {
		file = mediatest.RunReference(t, strings.Fields("-f lavfi -i testsrc2=size=160x96:rate=25 -f lavfi -i sine=r=48000:beep_factor=4 -t 3 -threads 1 "+options+" -")...)
		filesByOptions.Store(options, file)
	}
	return bytes.Clone(file.([]byte))
}

func encodeTags(t testing.TB, options string) []Tag {
	return parseFile(t, encodeFile(t, options+" -f flv"))
}

func parseFile(t testing.TB, file []byte) (tags []Tag) {
	require.NoError(t, ParseTags(file[len(fileHeader):], func(tag Tag) error {
		tags = append(tags, tag)
		return nil
	}))
	return tags
}

func encodeInteger(value, byteCount int) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(value))[4-byteCount:]
}

func marshalTags(tags []Tag) (data []byte) {
	for _, tag := range tags {
		timestamp := encodeInteger(int(tag.Milliseconds), 4)
		data = append(data, slices.Concat([]byte{tag.Type}, encodeInteger(len(tag.Body), 3), timestamp[1:], timestamp[:1], make([]byte, 3), tag.Body, encodeInteger(len(tag.Body)+11, 4))...)
	}
	return data
}

func hashTags(t *testing.T, tags []Tag) [][]string {
	return mediatest.HashDecodedFrames(t, append([]byte(fileHeader), marshalTags(tags)...))
}

func tryRemuxTags(tags []Tag) (_ []byte, warnings []string, err error) {
	var output bytes.Buffer
	remuxer := NewRemuxer(&output, func(text string) { warnings = append(warnings, text) })
	for _, tag := range tags {
		_ = remuxer.WriteTag(tag) // Close returns the same error.
	}
	err = remuxer.Close()
	return output.Bytes(), warnings, err
}

// remuxTags requires one warning for each of expectedWarnings.
func remuxTags(t *testing.T, tags []Tag, expectedWarnings ...string) []byte {
	t.Helper()
	output, warnings, err := tryRemuxTags(tags)
	require.NoError(t, err)
	require.Len(t, warnings, len(expectedWarnings))
	for index, expected := range expectedWarnings {
		require.Contains(t, warnings[index], expected)
	}
	return output
}

func requireEqualFrames(t *testing.T, expected [][]string, output []byte) {
	t.Helper()
	actual := mediatest.HashDecodedFrames(t, output)
	require.Equal(t, len(expected), len(actual), "track count")
	for index, hashes := range expected {
		require.NotEmpty(t, hashes)
		require.True(t, slices.Equal(hashes, actual[index]), "track %d differs: expected %d frames, actual %d", index, len(hashes), len(actual[index]))
	}
}

// isFrame and the functions below take H.264 and AAC in legacy tags.
func isFrame(tag Tag, tagType byte) bool { return tag.Type == tagType && tag.Body[1] == packetFrame }

func listFrameIndexes(tags []Tag, tagType byte) (indexes []int) {
	for index, tag := range tags {
		if isFrame(tag, tagType) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func findHeader(tags []Tag, tagType byte) *Tag {
	return &tags[slices.IndexFunc(tags, func(tag Tag) bool { return tag.Type == tagType })]
}

func removeHeader(tags []Tag, tagType byte) []Tag {
	return slices.DeleteFunc(tags, func(tag Tag) bool { return tag.Type == tagType && tag.Body[1] == packetConfiguration })
}

func delayHeader(tags []Tag, tagType byte, frameCount int) []Tag {
	header := *findHeader(tags, tagType)
	tags = removeHeader(tags, tagType)
	return slices.Insert(tags, listFrameIndexes(tags, tagType)[frameCount], header)
}

// delayTrack starts a track, with its sequence header, at startMilliseconds.
func delayTrack(tags []Tag, tagType byte, startMilliseconds uint32) []Tag {
	return delayHeader(slices.DeleteFunc(tags, func(tag Tag) bool { return isFrame(tag, tagType) && tag.Milliseconds < startMilliseconds }), tagType, 0)
}

func listParameterSets(tags []Tag) [][]byte {
	units, _ := parseAVCRecord(findHeader(tags, TypeVideo).Body[legacyHeaderBytes:])
	return units
}

func replacePayload(tag Tag, payload []byte) Tag {
	return Tag{tag.Type, tag.Milliseconds, slices.Concat(tag.Body[:legacyHeaderBytes], payload)}
}

// reframeVideo replaces each video frame by one tag for each payload that convert returns.
func reframeVideo(tags []Tag, convert func(units [][]byte) (payloads [][]byte)) (converted []Tag) {
	for _, tag := range tags {
		if !isFrame(tag, TypeVideo) {
			converted = append(converted, tag)
			continue
		}
		units, _ := defaultFraming.splitUnits(tag.Body[legacyHeaderBytes:])
		for _, payload := range convert(units) {
			converted = append(converted, replacePayload(tag, payload))
		}
	}
	return converted
}

func prefixLengths(lengthBytes int, units ...[]byte) (payload []byte) {
	for _, unit := range units {
		payload = slices.Concat(payload, encodeInteger(len(unit), lengthBytes), unit)
	}
	return payload
}

func prefixStartCodes(startCode string, units [][]byte) []byte {
	return append([]byte(startCode), bytes.Join(units, []byte(startCode))...)
}

// listFramePackets returns the first packet of each PES packet of pid, and the offset of the PAT before it.
func listFramePackets(output []byte, pid uint16) (packets []mpegts.Packet, tableOffsets []int) {
	for offset, tableOffset := 0, 0; offset < len(output); offset += mpegts.PacketBytes {
		if packet := mpegts.Packet(output[offset:][:mpegts.PacketBytes]); packet.GetPID() == mpegts.PATPID {
			tableOffset = offset
		} else if packet.GetPID() == pid && packet.IsUnitStart() {
			packets, tableOffsets = append(packets, packet), append(tableOffsets, tableOffset)
		}
	}
	return packets, tableOffsets
}

// listTrackCounts returns the track count of each version of the PMT, and requires that it precedes its frames.
func listTrackCounts(t *testing.T, output []byte) (trackCounts []int) {
	var scanner mpegts.ProgramScanner
	var tracks []mpegts.Track
	for packet := range slices.Chunk(mpegts.Packet(output), mpegts.PacketBytes) {
		if program := scanner.ScanPacket(packet); program != nil {
			tracks, trackCounts = program.Tracks, append(trackCounts, len(program.Tracks))
		}
		require.True(t, scanner.IsTable(packet.GetPID()) || slices.ContainsFunc(tracks, func(listed mpegts.Track) bool { return listed.PID == packet.GetPID() }))
	}
	return slices.Compact(trackCounts)
}

func runParallel(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t)
	})
}
