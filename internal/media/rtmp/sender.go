package rtmp

import (
	"cmp"
	"net"
	"slices"
	"sync"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/flv"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// maxHeldFrames covers, at 60 frames per second, the 0.7 s by which ffmpeg may delay audio.
const maxHeldFrames = 48

// codecKeys are the properties of onMetaData, by track index.
var codecKeys = []string{"videocodecid", "audiocodecid"}

// sender writes frames to a connection whose chunk size is outputChunkBytes.
type sender struct {
	conn net.Conn
	// writeMutex keeps another goroutine's message from splitting a chunk.
	writeMutex sync.Mutex
	muxer      flv.Muxer
	writer     *chunkWriter
	// metadataPrefix precedes the values of onMetaData.
	metadataPrefix []any
	hasMetadata    bool
	// firstFrames wait for onMetaData.
	firstFrames []*demux.Frame
	// onOmission gets a text that names all omitted tracks, whenever there is a further one. It is called with an empty buffer.
	onOmission func(text string)
	omitted    demux.OmittedTracks
}

func newSender(conn net.Conn, onOmission func(text string)) *sender {
	return &sender{conn: conn, writer: newChunkWriter(conn), onOmission: onOmission}
}

// WriteFrames copies no frame beyond a buffer of a fixed size.
func (s *sender) WriteFrames(frames []*demux.Frame) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.hasMetadata {
		s.firstFrames = append(s.firstFrames, frames...)
		metadata, isKnown := describeTracks(s.firstFrames)
		if !isKnown {
			return nil
		}
		frames, s.firstFrames, s.hasMetadata = s.firstFrames, nil, true
		err := s.bufferValues(flv.TypeData, append(s.metadataPrefix, "onMetaData", metadata)...)
		if err != nil {
			return err
		}
	}
	var err error
	hasNewOmission := false
	for _, frame := range frames {
		if err == nil {
			err = s.muxer.WriteFrame(frame, s.writer.writeMessage)
		}
		hasNewOmission = (!flv.IsCarried(frame) && s.omitted.AddFrame(frame)) || hasNewOmission
	}
	err = cmp.Or(s.flushBuffer(), err) // The buffer may hold the end of a chunk, which a report must follow.
	if hasNewOmission && err == nil {
		s.onOmission("RTMP omits these tracks, which SRT carries: " + s.omitted.String())
	}
	return err
}

func (s *sender) flushBuffer() error { return s.writer.buffer.Flush() }

// describeTracks returns onMetaData, without which ffmpeg and some servers wait for a track that does not exist. Only a frame
// shows whether FLV carries some stream types, such as that of MP2 and MP3, so with those isKnown is false until one, or maxHeldFrames.
func describeTracks(frames []*demux.Frame) (metadata amf0.ECMAArray, isKnown bool) {
	var omitted demux.OmittedTracks
	for trackIndex, entry := range frames[0].Entries[:min(len(frames[0].Entries), len(codecKeys))] {
		codec := entry.Codec
		switch index := slices.IndexFunc(frames, func(frame *demux.Frame) bool { return frame.TrackIndex == trackIndex }); {
		case codec == mpegts.Codec{} || codec.IsVideo:
		case index >= 0 && flv.IsCarried(frames[index]):
			codec = frames[index].Format.Codec
		case index >= 0:
			omitted.AddFrame(frames[index])
			continue
		case flv.GetCodecID(codec) == 0 && len(frames) < maxHeldFrames:
			return nil, false
		case codec.IsMPEGAudio():
			codec = mpegts.MP3
		}
		if flv.GetCodecID(codec) != 0 {
			metadata = append(metadata, amf0.ObjectEntry{Key: codecKeys[trackIndex], Value: float64(flv.GetCodecID(codec))})
		}
	}
	if text := omitted.String(); text != "" { // ffmpeg prints this, and no warning of onStatus.
		metadata = append(metadata, amf0.ObjectEntry{Key: "omitted_tracks", Value: text})
	}
	return metadata, true
}

func (s *sender) bufferValues(messageType byte, values ...any) error {
	body, err := amf0.Data(values).Marshal()
	if err != nil {
		return err
	}
	return s.writer.writeMessage(flv.Tag{Type: messageType, Body: body}, nil)
}
