package rtmp

import (
	"bytes"
	"encoding/binary"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// bufferConn stores what a sender writes.
type bufferConn struct {
	net.Conn
	buffer bytes.Buffer
}

func (c *bufferConn) Write(data []byte) (int, error)   { return c.buffer.Write(data) }
func (c *bufferConn) SetWriteDeadline(time.Time) error { return nil }

// sendChunks passes each frame of chunks to a sender by itself, and returns the messages as an FLV file.
func sendChunks(t *testing.T, chunks []protocol.Chunk) (file []byte, declaresAudio bool, omission string) {
	conn := new(bufferConn)
	output := newSender(conn, func(text string) { omission += text })
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		require.NoError(t, output.WriteFrames([]*demux.Frame{&frame}))
	}
	reader := newChunkReader(&conn.buffer)
	reader.chunkBytes = outputChunkBytes
	file = []byte("FLV\x01\x00\x00\x00\x00\x09\x00\x00\x00\x00")
	for tag, err := reader.readMessage(); err == nil; tag, err = reader.readMessage() {
		declaresAudio = declaresAudio || (tag.Type == flv.TypeData && bytes.Contains(tag.Body, []byte("audiocodecid")))
		start := len(file)
		file = binary.BigEndian.AppendUint32(file, uint32(tag.Type)<<24|uint32(len(tag.Body)))
		file = append(binary.BigEndian.AppendUint32(file, tag.Milliseconds<<8), 0, 0, 0)
		file = append(file, tag.Body...)
		file = binary.BigEndian.AppendUint32(file, uint32(len(file)-start))
	}
	return file, declaresAudio, omission
}

func TestSenderCarriesAndDeclaresOnlyDecodableAudio(t *testing.T) {
	testenv.SkipSlowTest(t)
	for options, trackCount := range map[string]int{
		"-c:a mp2":                  1,
		"-c:a libmp3lame":           2,
		"-c:a libmp3lame -ar 11025": 2,
		"-c:a aac -ch_layout 2.1":   2,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			arguments := "-f lavfi -i testsrc2=size=64x36:rate=25 -f lavfi -i sine -t 2 -c:v libx264 -preset ultrafast " + options + " -f mpegts -"
			input := mediatest.RunReference(t, strings.Fields(arguments)...)
			file, declaresAudio, omission := sendChunks(t, mediatest.SplitLog(t, input))
			require.Equal(t, mediatest.HashDecodedFrames(t, input)[:trackCount], mediatest.HashDecodedFrames(t, file))
			require.Equal(t, trackCount == 2, declaresAudio)
			require.Equal(t, map[int]string{1: "RTMP omits these tracks, which SRT carries: audio 1 (MP2)"}[trackCount], omission)
			require.Equal(t, trackCount == 1, bytes.Contains(file, []byte("audio 1 (MP2)")))
		})
	}
}

// discardConn accepts every write.
type discardConn struct{ bufferConn }

func (*discardConn) Write(data []byte) (int, error) { return len(data), nil }

func TestSenderCopiesNoFrameOfAnOddStream(t *testing.T) {
	for shape := range mediatest.OddShapes {
		frames := mediatest.ListOddFrames(shape)
		allocatedBytes := mediatest.CountAllocatedBytes(func() {
			output := newSender(new(discardConn), func(string) {})
			for index := range frames {
				require.NoError(t, output.WriteFrames(frames[index:index+1]), shape)
			}
		})
		require.Less(t, allocatedBytes, 1<<20+256*len(frames), shape)
	}
}

func TestChunkWriterKeepsEverySizeAndTime(t *testing.T) {
	conn := new(bufferConn)
	writer := newChunkWriter(conn)
	var tags []flv.Tag
	for _, milliseconds := range []uint32{0, 40, 40, 10, extendedTimestampMarker + 10, 1 << 31, 1 << 30} {
		for _, bodyBytes := range []int{1, outputChunkBytes, outputChunkBytes + 1, 3 * outputChunkBytes} {
			tags = append(tags, flv.Tag{Type: flv.TypeVideo, Milliseconds: milliseconds, Body: bytes.Repeat([]byte{byte(len(tags))}, bodyBytes)})
			require.NoError(t, writer.writeMessage(tags[len(tags)-1], nil))
			milliseconds += extendedTimestampMarker
		}
	}
	require.NoError(t, writer.buffer.Flush())
	reader := newChunkReader(&conn.buffer)
	reader.chunkBytes = outputChunkBytes
	for _, expected := range tags {
		actual, err := reader.readMessage()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
