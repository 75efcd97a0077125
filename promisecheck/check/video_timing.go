package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	delaySampleInterval = 500 * time.Millisecond
	// joinLimit is how long a new reader may wait for a keyframe.
	joinLimit = 2500 * time.Millisecond
	// returnLimit is the keyframe interval plus 1 s, in which live readers are back after an outage.
	returnLimit = 3 * time.Second
	// liveDelay is the delay below which a reader counts as back: 1 s above the usual one.
	liveDelay = 1500 * time.Millisecond
)

func (v *video) isNormalForOutput(o output, interval history.Interval) bool {
	if len(o.Nodes) == 0 {
		return v.isNormalOperation("", interval)
	}
	return !slices.ContainsFunc(o.Nodes, func(node string) bool { return !v.isNormalOperation(node, interval) })
}

// checkClose checks that a healthy node serves an SRT or RTMP reader of an open broadcast until its last picture.
func (v *video) checkClose(o output) {
	wasRefused := !o.IsComplete && len(o.Frames) == 0 && o.End < v.getInputEnd() && o.End-o.Start < joinLimit
	if o.Kind != history.SRT && o.Kind != history.RTMP || !o.IsComplete && !wasRefused || o.Start < v.findFirstArrival(0) {
		return
	}
	recent := history.Interval{Start: max(o.Start, o.End-leaseLossWindow), End: o.End}
	if v.isNormalForOutput(o, recent) {
		v.expect("output_closes_only_at_the_end", o.End > v.getInputEnd() && (len(o.Frames) == 0 || v.hasLastPicture(o)), "%v", o)
	}
}

// isLiveReader reports whether o follows the live log of a live-first stream.
func (v *video) isLiveReader(o output) bool {
	startsInTime := o.Start > v.findFirstArrival(0) || o.Kind == history.Forward || o.Kind == history.LiveRead
	return o.canSkip() && len(v.Video.Sessions) > 0 && startsInTime
}

// checkDelay checks the age of a reader's newest picture. Besides the 3 s of a read, a publisher may need 2 s to leave a site that is down.
func (v *video) checkDelay(o output) {
	if o.Kind == history.MP4 || v.Video.IsLiveFirst && !v.isLiveReader(o) {
		return
	}
	rule := "output_keeps_up"
	if v.Video.IsLiveFirst {
		rule = "live_reader_keeps_up"
	}
	pictures := o.listFrames(false)
	v.checkReturns(o, pictures)
	newestWriteTime := o.Start + joinLimit
	for at := newestWriteTime; at < min(o.End, v.getInputEnd()); at += delaySampleInterval {
		for ; len(pictures) > 0 && pictures[0].At <= at; pictures = pictures[1:] {
			newestWriteTime = v.getWriteTime(pictures[0].FrameID)
		}
		recent := history.Interval{Start: at - readLagLimit - resumeLimit, End: at}
		if !v.isPublishing(history.Interval{Start: at - returnLimit, End: at}) || !v.isNormalForOutput(o, recent) {
			continue
		}
		delay, limit := at-newestWriteTime, readLagLimit
		if slices.ContainsFunc(v.record.Faults, func(fault history.Fault) bool { return fault.Overlaps(recent) }) {
			limit += resumeLimit
		}
		v.expect(rule, delay <= limit, "%v was %v behind at %v", o, delay, at)
		name := fmt.Sprintf("delay/%s/live_first=%t", o.Kind, v.Video.IsLiveFirst)
		v.report.Latencies[name] = append(v.report.Latencies[name], delay)
	}
}

// isPublishing reports whether one session had an uplink throughout interval.
func (v *video) isPublishing(interval history.Interval) bool {
	return !slices.ContainsFunc(v.Video.UplinkOutages, interval.Overlaps) && slices.ContainsFunc(v.Video.Sessions, func(session *history.VideoSession) bool {
		return session.Start < interval.Start && interval.End < session.End
	})
}

// checkReturns checks how soon a connected live reader is back after each outage of the uplink.
func (v *video) checkReturns(o output, pictures []history.Frame) {
	for _, outage := range v.Video.UplinkOutages {
		wait := history.Interval{Start: outage.End + 1, End: outage.End + returnLimit}
		hasFault := slices.ContainsFunc(v.record.Faults, func(fault history.Fault) bool { return fault.Overlaps(wait) })
		if o.Start+joinLimit > wait.Start || o.End < wait.End || hasFault || !v.isPublishing(wait) || !v.isNormalForOutput(o, wait) {
			continue
		}
		returnedAt := o.End
		index := slices.IndexFunc(pictures, func(frame history.Frame) bool {
			return frame.At > outage.End && frame.At-v.getWriteTime(frame.FrameID) < liveDelay
		})
		if index >= 0 {
			returnedAt = pictures[index].At
		}
		v.expect("live_reader_returns", index >= 0 && returnedAt <= wait.End, "%v was not back %v after the outage %v", o, returnedAt-outage.End, outage)
		v.report.Latencies["live_return"] = append(v.report.Latencies["live_return"], returnedAt-outage.End)
	}
}
