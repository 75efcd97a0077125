package rtmp

import (
	"bytes"
	"math/bits"
	"net"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/flv"
)

const (
	// sendTimeout applies to each 256 KiB. As for HTTP, a peer thus stays connected at 70 kbit/s.
	sendTimeout = 30 * time.Second
	// maxHeldFrames covers, at 60 frames per second, the 0.7 s by which ffmpeg may delay audio.
	maxHeldFrames = 48
)

// sender writes frames to a connection whose chunk size is outputChunkBytes.
type sender struct {
	conn net.Conn
	// streamID is little-endian on the wire, but gortmplib writes it big-endian.
	streamID uint32
	muxer    flv.Muxer
	writer   *rawmessage.Writer
	buffer   bytes.Buffer
	// metadataPrefix precedes the values of onMetaData.
	metadataPrefix []any
	hasMetadata    bool
	// firstFrames wait for onMetaData.
	firstFrames []*demux.Frame
}

func newSender(conn net.Conn) *sender {
	s := &sender{conn: conn, streamID: publishStreamID}
	s.writer = rawmessage.NewWriter(&s.buffer, bytecounter.NewWriter(&s.buffer), false)
	s.writer.SetChunkSize(outputChunkBytes)
	return s
}

// WriteFrames sends frames in one call of Write, so that no other goroutine's message splits a chunk.
func (s *sender) WriteFrames(frames []*demux.Frame) error {
	if !s.hasMetadata {
		s.firstFrames = append(s.firstFrames, frames...)
		metadata, isKnown := s.describeTracks(s.firstFrames)
		if !isKnown {
			return nil
		}
		frames, s.firstFrames, s.hasMetadata = s.firstFrames, nil, true
		err := s.bufferValues(flv.TypeData, append(s.metadataPrefix, "onMetaData", metadata)...)
		if err != nil {
			return err
		}
	}
	for _, frame := range frames {
		err := s.muxer.WriteFrame(frame, s.bufferTag)
		if err != nil {
			return err
		}
	}
	return s.flushBuffer()
}

func (s *sender) flushBuffer() error {
	defer s.buffer.Reset()
	_ = s.conn.SetWriteDeadline(time.Now().Add(sendTimeout * time.Duration(1+s.buffer.Len()/(4*outputChunkBytes))))
	_, err := s.conn.Write(s.buffer.Bytes())
	return err
}

// describeTracks returns onMetaData, without which ffmpeg and some servers wait for a track that does not exist.
// MP2 and MP3 share their stream types, so with those isKnown is false until an audio frame or maxHeldFrames.
func (s *sender) describeTracks(frames []*demux.Frame) (metadata amf0.ECMAArray, isKnown bool) {
	for trackIndex, key := range []string{"videocodecid", "audiocodecid"} {
		if trackIndex >= len(frames[0].Entries) {
			break
		}
		codec := frames[0].Entries[trackIndex].Codec
		index := slices.IndexFunc(frames, func(frame *demux.Frame) bool { return frame.TrackIndex == trackIndex })
		if index < 0 && codec.IsMPEGAudio() && len(frames) < maxHeldFrames {
			return nil, false
		}
		if flv.GetCodecID(codec) != 0 && (index < 0 || s.muxer.IsCarried(frames[index])) {
			metadata = append(metadata, amf0.ObjectEntry{Key: key, Value: float64(flv.GetCodecID(codec))})
		}
	}
	return metadata, true
}

func (s *sender) bufferValues(messageType byte, values ...any) error {
	body, err := amf0.Data(values).Marshal()
	if err != nil {
		return err
	}
	return s.bufferTag(flv.Tag{Type: messageType, Body: body})
}

func (s *sender) bufferTag(tag flv.Tag) error {
	// The writer of the dialog uses none of these chunk streams, whose headers depend on earlier ones.
	const audioChunkStreamID, videoChunkStreamID, dataChunkStreamID = 6, 7, 8
	chunkStreamID := byte(dataChunkStreamID)
	switch tag.Type {
	case flv.TypeAudio:
		chunkStreamID = audioChunkStreamID
	case flv.TypeVideo:
		chunkStreamID = videoChunkStreamID
	}
	return s.writer.Write(&rawmessage.Message{
		ChunkStreamID: chunkStreamID, MessageStreamID: bits.ReverseBytes32(s.streamID), Type: tag.Type,
		Timestamp: time.Duration(tag.Milliseconds) * time.Millisecond, Body: tag.Body,
	})
}
