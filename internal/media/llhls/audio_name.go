package llhls

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mpegts"
)

// AudioName is the complete format of an audio track: none, opus_CHANNELS or aac_TYPE_RATE_CONFIGURATION. In a pause the format
// comes from earlier frames, which another node may find trimmed. Each file's name has it, so that any node can produce the file.
type AudioName string

const audioNamePattern = `none|opus_[1-8]|aac_[1-4]_[1-9]\d{3,4}_[1-7]`

const (
	noAudio AudioName = "none"
	// defaultAAC is what most encoders send.
	defaultAAC AudioName = "aac_2_48000_2"
)

func getAudioName(format *demux.Format) AudioName {
	switch {
	case format == nil:
		return noAudio
	case format.Codec == mpegts.AAC:
		return AudioName(fmt.Sprintf("aac_%d_%d_%d", format.AAC.Type, format.SampleRate, format.AAC.ChannelConfig))
	default:
		return AudioName(fmt.Sprint("opus_", format.ChannelCount))
	}
}

// getFormat is the inverse of getAudioName. It returns nil for the empty name too.
func (n AudioName) getFormat() *demux.Format {
	fields := strings.Split(string(n), "_")
	getNumber := func(index int) int {
		number, _ := strconv.Atoi(fields[index]) // audioNamePattern allows only digits.
		return number
	}
	switch fields[0] {
	case "aac":
		return demux.NewAACFormat(mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(getNumber(1)), SampleRate: getNumber(2), ChannelConfig: uint8(getNumber(3))})
	case "opus":
		return demux.NewOpusFormat(getNumber(1))
	default:
		return nil
	}
}

// guessAudioFormat returns a format for the silence of the audio track that the program of frame declares, or nil.
// A player fails on a track that a later initialization segment adds, but not on a change of its format.
func guessAudioFormat(frame *demux.Frame) *demux.Format {
	if len(frame.Entries) <= demux.FirstAudioTrack {
		return nil
	}
	switch entry := frame.Entries[demux.FirstAudioTrack]; {
	case entry.Codec == mpegts.AAC:
		return defaultAAC.getFormat()
	case entry.Codec == mpegts.Opus && entry.GetOpusChannelCount() > 0:
		return demux.NewOpusFormat(entry.GetOpusChannelCount())
	default:
		return nil
	}
}
