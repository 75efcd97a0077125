package llhls

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var attributePattern = regexp.MustCompile(`([A-Z-]+)="?([^,"?]+)`)

// parsedPlaylist has names in place of URLs, and durations in seconds.
type parsedPlaylist struct {
	targetDuration, partTarget, partHoldBack float64
	// segments ends with the incomplete one, which has no name.
	segments []parsedSegment
	hint     string
	isEnded  bool
}

type parsedSegment struct {
	number, discontinuity int
	init, name            string
	duration              float64
	parts                 []parsedPart
}

type parsedPart struct {
	name          string
	duration      float64
	isIndependent bool
}

func parsePlaylist(t *testing.T, text string) (p parsedPlaylist) {
	parseNumber := func(value string) float64 {
		number, err := strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
		require.NoError(t, err)
		return number
	}
	var open parsedSegment
	for line := range strings.FieldsSeq(text) {
		tag, value, _ := strings.Cut(line, ":")
		attributes := map[string]string{}
		for _, match := range attributePattern.FindAllStringSubmatch(value, -1) {
			attributes[match[1]] = match[2]
		}
		switch strings.TrimPrefix(tag, "#EXT-X-") {
		case "#EXTM3U", "VERSION", "PROGRAM-DATE-TIME", "GAP":
		case "TARGETDURATION":
			p.targetDuration = parseNumber(value)
		case "SERVER-CONTROL":
			p.partHoldBack = parseNumber(attributes["PART-HOLD-BACK"])
		case "PART-INF":
			p.partTarget = parseNumber(attributes["PART-TARGET"])
		case "MEDIA-SEQUENCE":
			open.number = int(parseNumber(value))
		case "DISCONTINUITY-SEQUENCE":
			open.discontinuity = int(parseNumber(value))
		case "DISCONTINUITY":
			open.discontinuity++
		case "MAP":
			open.init = attributes["URI"]
		case "PART":
			open.parts = append(open.parts, parsedPart{attributes["URI"], parseNumber(attributes["DURATION"]), attributes["INDEPENDENT"] == "YES"})
		case "PRELOAD-HINT":
			p.hint = attributes["URI"]
		case "#EXTINF":
			open.duration = parseNumber(value)
		case "ENDLIST":
			p.isEnded = true
		default:
			require.NotEqual(t, '#', line[0], line)
			open.name, _, _ = strings.Cut(line, "?")
			p.segments, open = append(p.segments, open), parsedSegment{number: open.number + 1, discontinuity: open.discontinuity, init: open.init}
		}
	}
	p.segments = append(p.segments, open)
	return p
}

func (s parsedSegment) sumParts() (duration float64) {
	for _, listed := range s.parts {
		duration += listed.duration
	}
	return duration
}

// validatePlaylist checks the rules of RFC 8216bis for one playlist.
func validatePlaylist(t *testing.T, p parsedPlaylist) {
	require.GreaterOrEqual(t, p.partHoldBack, 2*p.partTarget, "4.4.3.8")
	require.False(t, p.isEnded && p.hint != "", "4.4.5.3")
	var remaining float64
	for _, listed := range slices.Backward(p.segments) {
		require.LessOrEqual(t, math.Round(listed.duration), p.targetDuration, "4.4.3.1")
		require.NotEmpty(t, listed.init, "3.1.2")
		for index, next := range listed.parts {
			require.LessOrEqual(t, next.duration, p.partTarget, "4.4.4.9: %s", next.name)
			if !next.isIndependent && index < len(listed.parts)-1 {
				require.GreaterOrEqual(t, next.duration, 0.85*p.partTarget, "4.4.4.9: %s", next.name)
			}
		}
		if listed.name != "" && listed.duration > 0.001 && (len(listed.parts) > 0 || remaining < 3*minTargetDuration.Seconds()-0.01) {
			require.InDelta(t, listed.duration, listed.sumParts(), 0.002, "6.2.2: the parts of %s", listed.name)
		}
		remaining += listed.sumParts()
	}
}

// validateRemoval checks that p, which lacks a segment of its predecessor, still has three target durations.
func validateRemoval(t *testing.T, p parsedPlaylist) {
	var duration float64
	for _, listed := range p.segments {
		duration += listed.duration
	}
	require.Greater(t, duration, max(3*p.targetDuration, windowDuration.Seconds())-0.01, "6.2.2")
}

// validateReload checks the rules of RFC 8216bis for the change from previous to p.
func validateReload(t *testing.T, previous, p parsedPlaylist) {
	require.Equal(t, []float64{previous.partTarget, previous.partHoldBack}, []float64{p.partTarget, p.partHoldBack}, "6.2.1")
	removedCount := p.segments[0].number - previous.segments[0].number
	require.GreaterOrEqual(t, removedCount, 0, "6.2.2")
	require.GreaterOrEqual(t, len(p.segments), len(previous.segments)-removedCount, "6.2.1")
	for index, earlier := range previous.segments[min(removedCount, len(previous.segments)):] {
		listed := p.segments[index]
		switch partCount := len(earlier.parts); {
		case earlier.name != "":
			if len(listed.parts) == 0 {
				earlier.parts = nil
			}
			require.Equal(t, earlier, listed, "6.2.1")
		case partCount > 0 && (len(listed.parts) > 0 || listed.name == ""):
			require.Equal(t, []any{earlier.discontinuity, earlier.init, earlier.parts}, []any{listed.discontinuity, listed.init, listed.parts[:partCount]}, "6.2.1")
			fallthrough
		case len(listed.parts) > partCount:
			require.True(t, previous.hint == "" || len(listed.parts) == partCount || listed.parts[partCount].name == previous.hint, "4.4.5.3: %s", previous.hint)
		}
	}
}
