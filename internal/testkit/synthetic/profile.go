// Package synthetic is the stand-in for a video encoder: it generates sequenced, checksummed,
// incompressible chunks on a fixed schedule.
//
// The size, time and content of a chunk are functions of the profile, the stream ID and the
// sequence number, so a receiver verifies a stream without a copy of it.
package synthetic

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultChunkInterval is the time between chunks unless the user chooses another.
	DefaultChunkInterval = 100 * time.Millisecond
	keyframeInterval     = 2 * time.Second
)

// Profile determines the size and time of every chunk of a stream.
type Profile struct {
	// BitsPerSecond is the mean payload rate.
	BitsPerSecond float64
	ChunkInterval time.Duration
	// KeyframeRatio is the size of the first chunk of every 2 s over the size of the others.
	KeyframeRatio float64
}

// ParseProfile returns the profile with chunks of equal size for a bitrate such as "6Mbps".
func ParseProfile(bitrate string) (Profile, error) {
	// Byte sizes have the same decimal prefixes as bitrates.
	quantity, hasUnit := strings.CutSuffix(bitrate, "bps")
	bitsPerSecond, err := humanize.ParseBytes(quantity + "b")
	if !hasUnit || err != nil {
		return Profile{}, fmt.Errorf("bitrate %q is not a number followed by bps, kbps or Mbps, such as 6Mbps", bitrate)
	}
	profile := Profile{BitsPerSecond: float64(bitsPerSecond), ChunkInterval: DefaultChunkInterval, KeyframeRatio: 1}
	return profile, profile.Validate()
}

// Validate returns an error unless every chunk has a valid size.
func (p Profile) Validate() error {
	deltaBytes := p.getDeltaBytes()
	smallest, largest := deltaBytes*min(1, p.KeyframeRatio), deltaBytes*max(1, p.KeyframeRatio)
	if p.ChunkInterval > 0 && smallest >= HeaderBytes && largest <= protocol.MaxPayloadBytes {
		return nil
	}
	return fmt.Errorf("%.0f bps with a chunk interval of %v and a keyframe ratio of %g gives chunks of %.0f to %.0f bytes, outside the limits of %d to %d",
		p.BitsPerSecond, p.ChunkInterval, p.KeyframeRatio, smallest, largest, HeaderBytes, protocol.MaxPayloadBytes)
}

// getDeltaBytes returns the unrounded size of a chunk that is not a keyframe.
func (p Profile) getDeltaBytes() float64 {
	keyframeFraction := min(1, p.ChunkInterval.Seconds()/keyframeInterval.Seconds())
	return p.BitsPerSecond / 8 * p.ChunkInterval.Seconds() / (1 + (p.KeyframeRatio-1)*keyframeFraction)
}

// countKeyframes returns the number of keyframes before the given chunk.
func (p Profile) countKeyframes(sequence int) int {
	return min(sequence, int(p.GetTimestamp(max(sequence-1, 0))/keyframeInterval)+1)
}

// GetTimestamp returns the time at which a chunk is generated, from the start of the stream.
func (p Profile) GetTimestamp(sequence int) time.Duration {
	return time.Duration(sequence) * p.ChunkInterval
}

// CountChunks returns the number of chunks with a timestamp below duration.
func (p Profile) CountChunks(duration time.Duration) int {
	return int((max(duration, 0) + p.ChunkInterval - 1) / p.ChunkInterval)
}

// GetOffset returns the total size of the chunks before the given one.
func (p Profile) GetOffset(sequence int) protocol.Offset {
	weight := float64(sequence) + (p.KeyframeRatio-1)*float64(p.countKeyframes(sequence))
	return protocol.Offset(math.Round(weight * p.getDeltaBytes()))
}

// GetLength returns the payload size of a chunk.
func (p Profile) GetLength(sequence int) int {
	return int(p.GetOffset(sequence+1) - p.GetOffset(sequence))
}

// GetFlags returns FlagKeyframe for the first chunk of every 2 s.
func (p Profile) GetFlags(sequence int) protocol.ChunkFlags {
	if p.countKeyframes(sequence+1) > p.countKeyframes(sequence) {
		return protocol.FlagKeyframe
	}
	return 0
}
