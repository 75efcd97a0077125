package hls

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// pageSegmentCount segments have about 25 KB of text.
	pageSegmentCount = 256
	// maxTextBytes holds a playlist of maxMarks segments. It limits both the cached pages and those being sent.
	maxTextBytes = 256 << 20
	// timeHashMultiplier is odd, so that the time of every segment of a page affects the hash.
	timeHashMultiplier = 1_000_003
)

// Kind selects the part of a stream that a playlist lists.
type Kind uint8

const (
	// Live lists the liveWindow.
	Live Kind = iota
	// Replay lists everything that is retained.
	Replay
)

// Selection identifies a playlist.
type Selection struct {
	Stream string
	Kind   Kind
	// The playlist lists only segments within [Start, End). An End of 0 is no limit.
	Start, End protocol.Offset

	// KeyID names the key that signs the URLs.
	KeyID string

	// ListSharedURLs sets these.
	hasSharedURLs       bool
	replayExpirySeconds int64

	// LimitToBroadcast sets these.
	isBroadcast    bool
	broadcastStart protocol.Offset
}

// Playlist is a media playlist with at least one segment. It is immutable.
type Playlist struct {
	kind            Kind
	isEnded         bool
	first           Sequence
	longestDuration time.Duration
	segmentCount    int
	// pages hold the text of the segments. All playlists of a stream share the full ones.
	pages [][]byte
}

// pageKey identifies the text of pageSegmentCount segments. lastURL changes with the signing key.
type pageKey struct {
	stream, lastURL string
	// discontinuity is the number before the first tag of the page.
	discontinuity uint64
	// timeHash changes if a date is omitted, or the chunks without a time get an anchor or a seal.
	timeHash int64
	// expirySum changes when any shared URL is renewed.
	expirySum int64
	kind      Kind
}

// addSegments sets the fields of playlist that depend on its segments.
func (s *Service) addSegments(playlist *Playlist, selection Selection, segments iter.Seq[Segment], formatExpiringURL URLFormatter) {
	var page []Segment
	var discontinuity uint64
	var timeHash, expirySum int64
	getExpiry := newExpiryPolicy(s.log.GetTime(), selection, playlist.isEnded, segments)
	formatURL := func(segment Segment) string { return formatExpiringURL(segment, getExpiry(segment)) }
	addPage := func() {
		last := page[len(page)-1]
		key, isFull := pageKey{selection.Stream, formatURL(last), discontinuity, timeHash, expirySum, playlist.kind}, len(page) == pageSegmentCount
		text, found := s.pages.getValue(key)
		if !found || !isFull {
			text = encodeSegments(page, playlist.kind, discontinuity, formatURL)
			if isFull {
				s.pages.putValue(key, text, cap(text))
			}
		}
		playlist.pages, discontinuity, page, timeHash, expirySum = append(playlist.pages, text), last.Discontinuity, page[:0], 0, 0
	}
	for segment := range segments {
		if page == nil {
			playlist.first, discontinuity = segment.Sequence, segment.Discontinuity
		}
		playlist.longestDuration = max(playlist.longestDuration, segment.Duration)
		playlist.segmentCount++
		timeHash = timeHash*timeHashMultiplier + segment.getListedTime()
		expirySum += getExpiry(segment).Unix()
		page = append(page, segment)
		if (segment.Media+1)%pageSegmentCount == 0 {
			addPage()
		}
	}
	if len(page) > 0 {
		addPage()
	}
}

func encodeSegments(segments []Segment, kind Kind, discontinuity uint64, formatURL func(Segment) string) (text []byte) {
	// A replay has only the times that a player cannot derive from the previous one and the durations.
	var derivedTime time.Time
	for _, segment := range segments {
		// A session without a keyframe leaves two tags in a row. Players count each of them.
		for ; discontinuity < segment.Discontinuity; discontinuity++ {
			text, derivedTime = append(text, "#EXT-X-DISCONTINUITY\n"...), time.Time{}
		}
		if startTime := time.UnixMilli(segment.getDate()).UTC(); segment.getListedTime() != 0 && (kind == Live || startTime.Sub(derivedTime).Abs() > 2*time.Millisecond) {
			text, derivedTime = startTime.AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n"), startTime
		}
		derivedTime = derivedTime.Add(segment.Duration)
		text = fmt.Appendf(text, "#EXTINF:%.6f,\n%s\n", segment.Duration.Truncate(time.Microsecond).Seconds(), formatURL(segment))
	}
	return slices.Clone(text)
}

// Encode returns the text of the playlist in parts, which the caller must not modify. Its target
// duration is minTargetDuration, or more if a segment needs that. A minTargetDuration of 0 selects the default.
//
// A replay has no EXT-X-PLAYLIST-TYPE: retention may remove its segments, and a session may add some.
func (p *Playlist) Encode(minTargetDuration time.Duration) (parts [][]byte, byteCount int) {
	minTargetDuration = cmp.Or(minTargetDuration, selectDefaultTarget(p.longestDuration))
	header := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		max(minTargetDuration, p.longestDuration.Round(time.Second))/time.Second, p.first.Media, p.first.Discontinuity)
	if p.kind == Replay {
		header = append(header, "#EXT-X-START:TIME-OFFSET=0\n"...)
	}
	parts = append([][]byte{header}, p.pages...)
	if p.isEnded {
		parts = append(parts, []byte("#EXT-X-ENDLIST\n"))
	}
	for _, part := range parts {
		byteCount += len(part)
	}
	return parts, byteCount
}
