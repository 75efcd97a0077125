package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

func TestKnownIssueLateReaderGetsAACWithAProgramConfigElement(t *testing.T) {
	const message = "the count of tracks"
	knownissue.ExpectFailure(t, "K1611", message)
	var chunks []protocol.Chunk
	chunker := media.NewStrictChunker(func(written media.Chunk) error { // As SRT ingest does.
		chunks = append(chunks, protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Timestamp: written.Timestamp, Flags: written.Flags}, Payload: written.Payload})
		return nil
	}, func(string) {})
	_, err := chunker.Write(mediatest.Samples["aac-program-config"].Encode(t))
	require.NoError(t, errors.Join(err, chunker.Close()))
	file, _ := sendChunks(t, chunks[slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Flags == protocol.FlagKeyframe }):])
	require.Equal(t, 2, len(mediatest.HashDecodedFrames(t, file)), message)
}

func TestKnownIssueOpusHeaderIsLittleEndian(t *testing.T) {
	const message = "the input sample rate"
	knownissue.ExpectFailure(t, "K1613", message)
	file, _ := sendChunks(t, mediatest.SplitLog(t, mediatest.RunReference(t, strings.Fields("-f lavfi -i sine -t 1 -c:a libopus -f mpegts -")...)))
	_, header, found := bytes.Cut(file, []byte("OpusHead"))
	require.True(t, found)
	require.EqualValues(t, 48000, binary.LittleEndian.Uint32(header[4:]), message)
}

func TestKnownIssueTargetURLIsSplitAsByFFmpeg(t *testing.T) {
	const message = "the application and the stream key"
	knownissue.ExpectFailure(t, "K1627", message)
	for _, testCase := range []struct{ text, application, streamKey string }{
		{"rtmp://host/live2?backup=1/KEY", "live2?backup=1", "KEY"},
		{"rtmp://host/news?user=U&pass=P", "news?user=U&pass=P", ""},
	} {
		address, err := url.Parse(testCase.text)
		require.NoError(t, err)
		application, streamKey := splitStreamKey(address)
		require.Equal(t, []string{testCase.application, testCase.streamKey}, []string{application, streamKey}, message)
	}
}
