package mpegts

import "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"

// OpusMappingsByChannelCount holds the stream count, coupled stream count and channel mapping that
// a channel_config_code implies for mapping family 1. They are the defaults of libopus.
var OpusMappingsByChannelCount = map[byte]string{
	1: "\x01\x00\x00",
	2: "\x01\x01\x00\x01",
	3: "\x02\x01\x00\x02\x01",
	4: "\x02\x02\x00\x01\x02\x03",
	5: "\x03\x02\x00\x04\x01\x02\x03",
	6: "\x04\x02\x00\x04\x01\x02\x03\x05",
	7: "\x04\x03\x00\x04\x01\x02\x03\x05\x06",
	8: "\x05\x03\x00\x06\x01\x02\x03\x04\x05\x07",
}

// EncodeOpusUnit returns packet after its control header.
func EncodeOpusUnit(packet []byte) ([]byte, error) {
	unit := substructs.OpusAccessUnit{ControlHeader: substructs.OpusControlHeader{PayloadSize: len(packet)}, Packet: packet}
	data := make([]byte, unit.MarshalSize())
	_, err := unit.MarshalTo(data)
	return data, err
}
