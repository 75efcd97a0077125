package uplink

import "time"

// CountUnreceivedBytes returns how many of the bytes from AddChunk no Receipt has counted.
func (s *Scheduler) CountUnreceivedBytes() (byteCount int64) {
	for _, chunk := range s.chunks {
		for index, isReceived := range chunk.isReceived {
			if !isReceived {
				byteCount += int64(len(chunk.getBlocks(index, index+1)))
			}
		}
	}
	return byteCount
}

// GetBaseRoundTrip returns the longest round trip without a queue among the paths that are not silent.
func (s *Scheduler) GetBaseRoundTrip(now time.Duration) (roundTrip time.Duration) {
	for _, p := range s.paths {
		if !p.isSilent(now) {
			roundTrip = max(roundTrip, p.getBaseRoundTrip())
		}
	}
	return roundTrip
}
