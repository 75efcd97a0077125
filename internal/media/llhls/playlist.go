package llhls

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// minTargetDuration keeps the target duration constant for keyframe intervals up to the usual one.
	minTargetDuration = 2 * time.Second
	// holdBackParts must be at least 2. The time that a player takes to start adds to it.
	holdBackParts = 2.5
)

// Playlist is the state of a stream's window. It is safe for concurrent use.
type Playlist struct {
	// segments are the listed ones. They are a suffix of served.
	segments, served []segment
	isEnded          bool
	// texts maps a signerID to its latest signedText.
	texts sync.Map
}

type signedText struct {
	signedAt time.Time
	getText  func() []byte
}

// Signer returns the query that authorizes the files with the kind and scope of file. listedAt is the time of their segment, or zero if that is unknown.
type Signer func(file File, listedAt time.Time) (query string)

// newPlaylist lists the window of the last of segments, and serves those from servedOffset on.
func newPlaylist(segments []segment, servedOffset protocol.Offset, isEnded bool) *Playlist {
	selectFrom := func(start protocol.Offset) []segment {
		return segments[sort.Search(len(segments), func(index int) bool { return segments[index].Mark.Offset >= start }):]
	}
	p := &Playlist{served: selectFrom(servedOffset), isEnded: isEnded}
	if len(segments) > 0 {
		p.segments = selectFrom(max(servedOffset, segments[len(segments)-1].start))
	}
	return p
}

func (p *Playlist) getLastSegment() *segment { return &p.segments[len(p.segments)-1] }

func (p *Playlist) getTargetDuration() time.Duration {
	target := max(minTargetDuration, p.getLastSegment().targetDuration)
	for _, listed := range p.segments {
		target = max(target, listed.duration.Round(time.Second))
	}
	return target
}

// IsEnded reports that the broadcast has ended.
func (p *Playlist) IsEnded() bool { return p.isEnded }

// HasPosition reports whether the playlist has the position or a later one, or has ended.
func (p *Playlist) HasPosition(position Position) bool {
	if p.isEnded {
		return true
	}
	for _, listed := range slices.Backward(p.segments) {
		if listed.Media == position.Segment && position.HasPart && position.Part < uint64(len(listed.parts)) {
			return true
		}
		if (listed.Media > position.Segment && len(listed.parts) > 0) || (listed.Media == position.Segment && listed.isComplete && !position.HasPart) {
			return true
		}
	}
	return false
}

func (p *Playlist) hasCompleteSegment() bool { return len(p.segments) > 0 && p.segments[0].isComplete }

// isJoinable reports that a player would start after the first segment, or that the broadcast has ended. If hls.js
// starts within the first segment, it loads its parts again and again until the segment leaves the playlist.
func (p *Playlist) isJoinable() bool {
	if p.isEnded || len(p.segments) != 2 {
		return p.isEnded || len(p.segments) > 2
	}
	return float64(len(p.segments[1].parts)) > holdBackParts+1
}

// GetText returns the text, which the caller must not modify. It calls sign once for each signerID and later signedAt.
func (p *Playlist) GetText(signerID string, signedAt time.Time, sign Signer) []byte {
	next := &signedText{signedAt, sync.OnceValue(func() []byte { return p.encodeText(sign) })}
	for {
		stored, _ := p.texts.LoadOrStore(signerID, next)
		if latest := stored.(*signedText); !latest.signedAt.Before(signedAt) {
			return latest.getText()
		}
		p.texts.CompareAndSwap(signerID, stored, next)
	}
}

// encodeText lists the parts of a segment for three of the target durations that it has started with. They must
// not return if the target rises, since hls.js then forgets which parts it has loaded.
func (p *Playlist) encodeText(sign Signer) []byte {
	target, partTarget, firstWithParts := p.getTargetDuration(), mpegts.ConvertTicks(partTargetTicks), len(p.segments)
	for duration := time.Duration(0); firstWithParts > 0 && duration < 3*max(p.segments[firstWithParts-1].targetDuration, minTargetDuration); {
		firstWithParts--
		duration += p.segments[firstWithParts].duration
	}
	text := fmt.Appendf(make([]byte, 0, 8<<10), "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:%d\n"+
		"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.5f\n#EXT-X-PART-INF:PART-TARGET=%.5f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		target/time.Second, holdBackParts*partTarget.Seconds(), partTarget.Seconds(), p.segments[0].Media, p.segments[0].Discontinuity)
	if omitted := p.getLastSegment().omittedTracks; omitted != "" {
		text = fmt.Appendf(text, "# Omitted tracks: %s\n", omitted)
	}
	var initURL string
	for index, listed := range p.segments {
		var listedAt time.Time
		if listed.Mark.Time != 0 {
			listedAt = time.UnixMilli(listed.Mark.Time)
		}
		partQuery := sign(listed.describeFile(PartFile, 0), listedAt)
		// A tag applies to the next segment, which a player knows only once it has a part.
		if len(listed.parts) > 0 || listed.isComplete {
			text, initURL = p.appendSegmentTags(text, index, initURL, sign, listedAt)
		}
		if index >= firstWithParts {
			text = appendParts(text, listed, partQuery)
		}
		switch {
		case !listed.isComplete:
			text = fmt.Appendf(text, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s?%s\"\n", listed.describeFile(PartFile, len(listed.parts)), partQuery)
		case len(listed.parts) == 0:
			text = append(text, "#EXT-X-GAP\n"...)
			fallthrough
		default:
			file := listed.describeFile(SegmentFile, len(listed.parts))
			text = fmt.Appendf(text, "#EXTINF:%.5f,\n%s?%s\n", max(listed.duration, time.Millisecond).Seconds(), file, sign(file, listedAt))
		}
	}
	if p.isEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func (p *Playlist) appendSegmentTags(text []byte, index int, previousInitURL string, sign Signer, listedAt time.Time) (extended []byte, initURL string) {
	listed := p.segments[index]
	for range listed.Discontinuity - p.segments[max(index-1, 0)].Discontinuity {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
	}
	file := File{Kind: InitFile, Audio: listed.init.audio, Hash: listed.init.name}
	initURL = file.String() + "?" + sign(file, listedAt)
	if initURL != previousInitURL {
		text = fmt.Appendf(text, "#EXT-X-MAP:URI=\"%s\"\n", initURL)
	}
	if !listedAt.IsZero() {
		text = append(listedAt.UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z"), '\n')
	}
	return text, initURL
}

func appendParts(text []byte, listed segment, query string) []byte {
	for index, next := range listed.parts {
		text = fmt.Appendf(text, "#EXT-X-PART:DURATION=%.5f,URI=\"%s?%s\"", next.duration.Seconds(), listed.describeFile(PartFile, index), query)
		if next.isIndependent {
			text = append(text, ",INDEPENDENT=YES"...)
		}
		text = append(text, '\n')
	}
	return text
}
