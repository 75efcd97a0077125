package flv

import (
	"fmt"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// opusConverter prefixes each Opus packet with a control header.
type opusConverter struct {
	channelCount byte
	// Without a sequence header, a MultichannelConfig sets channelCount, or else layoutError.
	hasHeader   bool
	layoutError error
}

// newOpusConverter assumes stereo, since mono and stereo need no sequence header.
func newOpusConverter() converter { return &opusConverter{channelCount: 2} }

func (c *opusConverter) setConfiguration(record []byte) error {
	var header opus.IDHeader
	err := header.Unmarshal(record)
	if err != nil {
		return fmt.Errorf("ignored an invalid sequence header: %w", err)
	}
	mapping, hasMapping := mpegts.OpusMappingsByChannelCount[header.ChannelCount]
	isSingleStream := header.ChannelMappingFamily == 0 && header.ChannelCount <= 2
	isSurround := header.ChannelMappingFamily == 1 && string(header.ChannelMappingTable) == mapping
	if !hasMapping || (!isSingleStream && !isSurround) {
		return protocol.Errorf(protocol.CodeBadRequest, "unsupported Opus channel mapping (family=%d, channel_count=%d), expected mono, stereo or the default surround mapping of libopus",
			header.ChannelMappingFamily, header.ChannelCount)
	}
	c.channelCount, c.hasHeader, c.layoutError = header.ChannelCount, true, nil
	return nil
}

// setChannelLayout refuses a layout only at the next frame, because a sequence header may still follow.
func (c *opusConverter) setChannelLayout(config []byte) error {
	const customOrder = 2
	if len(config) < 2 {
		return fmt.Errorf("ignored a MultichannelConfig of %d bytes, expected at least 2", len(config))
	}
	switch order, channelCount := config[0], config[1]; {
	case c.hasHeader:
	case mpegts.OpusMappingsByChannelCount[channelCount] == "" || order >= customOrder && channelCount > 2:
		c.layoutError = protocol.Errorf(protocol.CodeBadRequest, "unsupported Opus channel layout (order=%d, channel_count=%d), expected 1 to 8 channels in their native order", order, channelCount)
	default:
		c.channelCount, c.layoutError = channelCount, nil
	}
	return nil
}

func (c *opusConverter) convertFrame(frame packet) (accessUnit, error) {
	if c.layoutError != nil {
		return accessUnit{}, c.layoutError
	}
	data, err := mpegts.EncodeOpusUnit(frame.data)
	return accessUnit{data: data}, err
}

func (c *opusConverter) getFormat() streamFormat {
	return streamFormat{streamType: astits.StreamTypePrivateData, registration: "Opus", opusChannelCount: c.channelCount}
}
