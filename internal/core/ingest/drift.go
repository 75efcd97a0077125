package ingest

import "github.com/covey-live/baton/internal/core/lease/record"

// The lag of a chunk is its arrival time minus its time. All values are in milliseconds.
const (
	// maxLag is tolerated as latency. A negative lag is certain to be an error, so maxLead is lower.
	maxLag, maxLead = 2000, 750
	// HLS allows the dates of two segments to overlap by less than a second, so a lead of up to
	// maxGradualLead is removed in steps of maxStepBack. Chromium continues with the segment whose
	// date is nearest to the end of its last, and can skip one unless three steps are shorter than it.
	maxStepBack, maxGradualLead = 650, 10_000
	// maxPromptBacklog exceeds the round trip and the keyframe of a healthy uplink.
	maxPromptBacklog = 1000
	// A lag that falls by over one part in catchUpDivisor of the time belongs to a backlog that clears.
	catchUpDivisor = 20
	// A link that is idle in under minIdlePercent of a window carries a backlog.
	minIdlePercent = 20
)

// driftRule says how far arrivals can be trusted. A correction needs the least lags of two windows in a row.
type driftRule struct {
	window int64
	// maxRise is the growth of the lag in one window that counts as a slow clock, and not as a slow uplink.
	maxRise int64
}

var (
	// promptRule applies while the encoder reports that it has no backlog.
	promptRule = driftRule{window: 3000, maxRise: 1500}
	// directRule applies to a direct encoder, and observedDirectRule if recordLinkState shows its backlogs.
	directRule         = driftRule{window: 10_000, maxRise: 500}
	observedDirectRule = driftRule{window: 10_000, maxRise: 5000}
	// backlogRule applies if the backlog is large or unknown.
	backlogRule = driftRule{window: 30_000, maxRise: 1500}
)

// driftDetector finds where the timestamps of a timeline have departed from the wall clock (T2).
type driftDetector struct {
	rule driftRule
	// backlog is the part of the lag that the encoder has reported as such, as of reportedAt.
	backlog, reportedAt int64
	// isBacklogKnown is set for an encoder that keeps none, or that sends reports or write times.
	isBacklogKnown bool

	lags lagHistory
}

// lagHistory covers the chunks of one timeline.
type lagHistory struct {
	windowStart int64
	// minLag and previousMinLag exclude the backlog. windowCount includes the current window.
	minLag, previousMinLag int64
	windowCount            int
	lastLag                int64
	// jump, unless it is the zero value, is the chunk from which every lag has been at least jumpLag.
	jump    record.Anchor
	jumpLag int64
	// jumpGain is by how much jumpLag has fallen since settlingMilliseconds after jump.
	jumpGain int64
	// windowLink covers the current window, and jumpLink the time since jump: a stalled link can look idle.
	windowLink, jumpLink linkSamples
	// hadBacklog is as of the last chunk. After the end of the input, no report or sample shows one.
	hadBacklog bool
	deferral   shiftDeferral
}

// linkSamples counts calls of recordLinkState, of which idleCount found the link idle.
type linkSamples struct{ idleCount, sampleCount int }

func (s *linkSamples) addSample(isIdle bool) {
	if s.sampleCount++; isIdle {
		s.idleCount++
	}
}

func (s *linkSamples) isBusy() bool { return 100*s.idleCount < minIdlePercent*s.sampleCount }

func newDriftDetector(isDirect bool) driftDetector {
	if isDirect {
		return driftDetector{rule: directRule, isBacklogKnown: true}
	}
	return driftDetector{rule: backlogRule}
}

func (d *driftDetector) setBacklog(backlog, now int64) {
	d.isBacklogKnown, d.reportedAt = true, now
	if d.rule, d.backlog = backlogRule, backlog; backlog < maxPromptBacklog {
		d.rule = promptRule
	}
}

// estimateMaxBacklog adds the time by which a large backlog may have grown since its report.
func (d *driftDetector) estimateMaxBacklog(now int64) int64 {
	if d.backlog < maxPromptBacklog {
		return d.backlog
	}
	return d.backlog + now - d.reportedAt
}

func (d *driftDetector) recordLinkState(isIdle bool) {
	d.rule = observedDirectRule
	d.lags.windowLink.addSample(isIdle)
	d.lags.jumpLink.addSample(isIdle)
}

// observeChunk returns the anchor that should follow current, if any. It may be for an earlier chunk.
func (d *driftDetector) observeChunk(current, arrival record.Anchor) (corrected record.Anchor, found bool) {
	h, lag := &d.lags, arrival.Time-current.ConvertTimestamp(arrival.Timestamp)
	h.trackJump(arrival, lag)
	h.hadBacklog = d.rule == backlogRule || h.jumpLink.isBusy()
	h.deferral.observeLag(lag, arrival.Time)
	if lag > 0 {
		lag = max(lag-d.estimateMaxBacklog(arrival.Time), 0)
	}
	if h.windowCount > 0 && arrival.Time-h.windowStart < d.rule.window {
		h.minLag = min(h.minLag, lag)
		return corrected, false
	}
	corrected, shift := arrival, d.chooseShift(lag)
	if h.windowLink.isBusy() {
		shift = min(shift, 0)
	}
	h.windowLink = linkSamples{}
	if shift > 0 && h.jump.Time != 0 { // T2: a pause is corrected from its end
		corrected, shift = h.jump, min(shift, h.jumpLag)
	} else if shift > 0 && h.deferral.tryDefer(current, arrival, shift) { // T5: a delay may be made up
		shift = 0
	}
	h.windowStart, h.windowCount, h.previousMinLag, h.minLag = arrival.Time, h.windowCount+1, h.minLag-shift, lag-shift
	if h.lastLag, h.jumpLag = h.lastLag-shift, h.jumpLag-shift; shift < 0 || h.jumpLag <= maxLag { // T2: a pause may need two shifts
		h.jump = record.Anchor{}
	}
	corrected.Time = max(current.ConvertTimestamp(corrected.Timestamp)+shift, current.Time)
	return corrected, shift != 0
}

// chooseShift returns the correction at the end of a window, or 0. lag is that of the next chunk.
func (d *driftDetector) chooseShift(lag int64) int64 {
	h, window := d.lags, d.rule.window
	rise, lead := h.minLag-h.previousMinLag, -max(h.minLag, lag)
	switch {
	case h.windowCount < 2:
		return 0
	case min(h.minLag, h.previousMinLag, lag) > maxLag && rise >= -window/catchUpDivisor && rise <= d.rule.maxRise: // T2: no backlog that clears or grows
		return min(h.minLag, lag)
	case lead <= maxLead || max(rise, -rise) > window/4: // T2: an upload keeps its media time
		return 0
	case lead > maxGradualLead:
		return -lead
	default:
		return -min(lead, maxStepBack)
	}
}

// trackJump keeps an earlier jump unless the new one is larger than all the lag before it.
func (h *lagHistory) trackJump(arrival record.Anchor, lag int64) {
	if arrival.Time-h.jump.Time > settlingMilliseconds {
		h.jumpGain += max(h.jumpLag-lag, 0)
	}
	if h.jumpLag = min(h.jumpLag, lag); lag <= maxLag {
		h.jump = record.Anchor{}
	} else if lag-h.lastLag > max(maxLag, h.lastLag) {
		h.jump, h.jumpLag, h.jumpGain, h.jumpLink = arrival, lag, 0, linkSamples{}
	}
	h.lastLag = lag
}
