package ingest

import "github.com/covey-live/baton/protocol"

// transportSyncByte starts every MPEG-TS packet.
const transportSyncByte = 0x47

// transportLayouts are the distances between packets, with the index of the sync byte: plain, M2TS, and with parity.
var transportLayouts = [...]struct{ strideBytes, syncIndex int }{{188, 0}, {192, 4}, {192, 0}, {204, 0}}

// getBroadcastStartFlags returns the flags that the owner adds to the first chunk of a session or
// broadcast. MPEG-TS that continues after a timeout also starts an HLS segment: the rest of its group
// of pictures would otherwise be in none. Other payloads must not appear to have a segment.
func getBroadcastStartFlags(chunk protocol.Chunk, continuesSession bool) protocol.ChunkFlags {
	if continuesSession && chunk.Flags&(protocol.FlagKeyframe|protocol.FlagDiscontinuity) == 0 && isTransportStream(chunk.Payload) {
		return protocol.FlagDiscontinuity | protocol.FlagSplit
	}
	return protocol.FlagDiscontinuity
}

// isTransportStream reports whether payload consists of whole packets.
func isTransportStream(payload []byte) bool {
	for _, layout := range transportLayouts {
		isMatch := len(payload)%layout.strideBytes == 0
		for index := layout.syncIndex; isMatch && index < len(payload); index += layout.strideBytes {
			isMatch = payload[index] == transportSyncByte
		}
		if isMatch {
			return true
		}
	}
	return false
}
