package rtmp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	videoPID, audioPID           = 0x100, 0x101
	videoStreamID, audioStreamID = 0xe0, 0xc0
	// decodeDelay is the lead of decode times over the program clock. It covers the skew between tracks.
	decodeDelay = 700 * time.Millisecond
	// maxConfigurationBytes bounds the memory for decoding a record. x265 writes 2.4 KB.
	maxConfigurationBytes = 64 << 10
)

var streamTypes = map[mpegts.Codec]astits.StreamType{
	mpegts.H264: astits.StreamTypeH264Video, mpegts.H265: astits.StreamTypeH265Video, mpegts.AAC: astits.StreamTypeAACAudio,
}

// remuxer converts each FLV tag to MPEG-TS at once. A track joins the program with its first tag,
// so nothing waits to learn which tracks exist.
type remuxer struct {
	output  io.Writer
	muxer   *astits.Muxer
	packets bytes.Buffer
	video   *videoTrack
	audio   *mpeg4audio.AudioSpecificConfig
	// audioMarkTime is the time of the last random access point of a stream without video.
	audioMarkTime time.Duration
}

func newRemuxer(output io.Writer) *remuxer {
	r := &remuxer{output: output, audioMarkTime: -media.MinMarkInterval}
	r.muxer = astits.NewMuxer(context.Background(), &r.packets)
	r.muxer.SetPCRPID(audioPID)
	return r
}

func (r *remuxer) writeVideoTag(decodeTime time.Duration, body []byte) error {
	parsed, err := parseVideoTag(body)
	if err != nil || len(parsed.data) == 0 {
		return err
	}
	return r.flushPackets(parsed, r.muxVideo(decodeTime, parsed, isKeyframeTag(body)))
}

func (r *remuxer) writeAudioTag(decodeTime time.Duration, body []byte) error {
	parsed, err := parseAudioTag(body)
	switch {
	case err != nil || parsed.codec != mpegts.AAC:
		return err
	case parsed.packetType == packetConfiguration:
		err = r.configureAudio(parsed.data)
	case parsed.packetType == packetFrame && len(parsed.data) > 0:
		err = r.muxAudioFrame(decodeTime, parsed)
	}
	return r.flushPackets(parsed, err)
}

func (r *remuxer) flushPackets(source tag, muxErr error) error {
	if muxErr != nil {
		return protocol.Errorf(protocol.CodeMalformedFrame, "invalid %s in an RTMP message: %.200v", source.codec.Name, muxErr)
	}
	_, err := r.packets.WriteTo(r.output)
	return err
}

func (r *remuxer) muxVideo(decodeTime time.Duration, source tag, isFlagged bool) error {
	if r.video == nil || r.video.codec != source.codec {
		r.video = &videoTrack{codec: source.codec, lengthBytes: 4}
		r.muxer.SetPCRPID(videoPID)
		if err := r.setTrack(videoPID, source.codec); err != nil {
			return err
		}
	}
	switch {
	case source.packetType == packetFrame:
		return r.muxVideoFrame(decodeTime, source, isFlagged)
	case source.packetType != packetConfiguration:
		return nil
	case len(source.data) > maxConfigurationBytes:
		return fmt.Errorf("the configuration record has %d bytes, above the limit of %d", len(source.data), maxConfigurationBytes)
	default:
		return r.video.setConfiguration(source.data)
	}
}

func (r *remuxer) muxVideoFrame(decodeTime time.Duration, frame tag, isFlagged bool) error {
	units, isKeyframe, err := r.video.convertFrame(frame.data, isFlagged)
	if err != nil {
		return err
	}
	if frame.data, err = h264.AnnexB(units).Marshal(); err != nil {
		return err
	}
	return r.muxFrame(decodeTime, frame, isKeyframe)
}

// configureAudio also accepts the empty record with which ffmpeg announces a track.
func (r *remuxer) configureAudio(record []byte) error {
	if r.audio == nil {
		r.audio = &mpeg4audio.AudioSpecificConfig{}
		if err := r.setTrack(audioPID, mpegts.AAC); err != nil {
			return err
		}
	}
	if len(record) == 0 {
		return nil
	}
	return r.audio.Unmarshal(record)
}

func (r *remuxer) muxAudioFrame(decodeTime time.Duration, frame tag) (err error) {
	const maxADTSPayloadBytes = 1<<13 - 8
	if r.audio == nil || r.audio.SampleRate == 0 {
		return errors.New("a frame precedes the AudioSpecificConfig")
	}
	if len(frame.data) > maxADTSPayloadBytes {
		return fmt.Errorf("a frame has %d bytes, above the limit of %d", len(frame.data), maxADTSPayloadBytes)
	}
	frame.data, err = mpeg4audio.ADTSPackets{{Type: r.audio.Type, SampleRate: r.audio.SampleRate, ChannelConfig: r.audio.ChannelConfig, AU: frame.data}}.Marshal()
	if err != nil {
		return err
	}
	isRandomAccess := r.video == nil && (decodeTime-r.audioMarkTime).Abs() >= media.MinMarkInterval
	if isRandomAccess {
		r.audioMarkTime = decodeTime
	}
	return r.muxFrame(decodeTime, frame, isRandomAccess)
}

func (r *remuxer) setTrack(pid uint16, codec mpegts.Codec) error {
	_ = r.muxer.RemoveElementaryStream(pid) // It fails only for a new track.
	return r.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: pid, StreamType: streamTypes[codec]})
}

// muxFrame writes one PES packet. The muxer repeats the PAT and the PMT before a random access point.
func (r *remuxer) muxFrame(decodeTime time.Duration, frame tag, isRandomAccess bool) error {
	times := &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: newClockReference(decodeTime + decodeDelay + frame.compositionOffset)}
	if frame.compositionOffset != 0 {
		times.PTSDTSIndicator, times.DTS = astits.PTSDTSIndicatorBothPresent, newClockReference(decodeTime+decodeDelay)
	}
	data := &astits.MuxerData{PID: audioPID, PES: &astits.PESData{Header: &astits.PESHeader{StreamID: audioStreamID, OptionalHeader: times}, Data: frame.data}}
	if frame.codec.IsVideo {
		data.PID, data.PES.Header.StreamID = videoPID, videoStreamID
	}
	if frame.codec.IsVideo || r.video == nil {
		data.AdaptationField = &astits.PacketAdaptationField{RandomAccessIndicator: isRandomAccess, HasPCR: true, PCR: newClockReference(decodeTime)}
	}
	_, err := r.muxer.WriteData(data)
	return err
}

// newClockReference is continuous where RTMP's timestamps wrap: 2^32 ms is a multiple of 2^33 ticks.
func newClockReference(mediaTime time.Duration) *astits.ClockReference {
	return &astits.ClockReference{Base: (mediaTime.Milliseconds() * (mpegts.ClockRate / 1000)) & (1<<mpegts.TimestampBits - 1)}
}
