package mpegts

// Entry is the description of a track in a PMT.
type Entry struct {
	Track
	StreamType  byte
	Descriptors string
}

// ListEntries returns the entries of p.Tracks.
func (p *Program) ListEntries() []Entry { return parseEntries(p.pmt.getBody()) }

func parseEntries(pmtBody []byte) (entries []Entry) {
	fields := skipBytes(pmtBody, pmtHeaderBytes+decodeLength(pmtBody[2:]))
	for len(fields) >= pmtEntryBytes {
		end := min(pmtEntryBytes+decodeLength(fields[3:]), len(fields))
		descriptors := fields[pmtEntryBytes:end]
		if codec, found := identifyCodec(fields[0], descriptors); found {
			entries = append(entries, Entry{Track{decodePID(fields[1:]), codec}, fields[0], string(descriptors)})
		}
		fields = fields[end:]
	}
	return entries
}

// GetOpusChannelCount returns the channel_config_code of an Opus track, or 0 unless that is a channel count.
func (e Entry) GetOpusChannelCount() int {
	const extensionTag, opusExtensionTag, maxChannelCount = 0x7f, 0x80, 8
	for rest := []byte(e.Descriptors); len(rest) >= 4; rest = skipCountedBytes(rest[1:]) {
		if rest[0] == extensionTag && rest[2] == opusExtensionTag && rest[3] <= maxChannelCount {
			return int(rest[3])
		}
	}
	return 0
}
