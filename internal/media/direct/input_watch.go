package direct

import (
	"bytes"
	"cmp"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// minInputWait is how long a connection must wait for its encoder, in consecutive probes, to
	// count as without a backlog. The connection of an encoder that has closed never waits.
	minInputWait = 250 * time.Millisecond
	// Less than minProbeWait per probe is only the duration of reads. At most maxProbeWait counts
	// toward minInputWait, since one read may be descheduled.
	minProbeWait = probeInterval / 10
	maxProbeWait = 2 * probeInterval
	// maxBacklogBytes exceeds Linux's largest default TCP buffers, so an encoder that delivers more
	// is still sending.
	maxBacklogBytes = 48 << 20
	// minIdlePercent of the probes between two messages show an idle link. The packets of a backlog are
	// full, and rarely end with a message.
	minIdlePercent = 60
)

type publisherState int

const (
	// publisherNotDirect is the state of a stream without an RTMP or SRT connection to observe.
	publisherNotDirect publisherState = iota
	publisherClosed
	// publisherSilent includes a publisher whose node does not answer.
	publisherSilent
	// publisherIntermittent sent during the watch, and then was silent.
	publisherIntermittent
	publisherSending
)

// watchLimits bounds the observation of a publisher.
type watchLimits struct {
	// silence is the wait without input after which the publisher counts as silent.
	silence time.Duration
	// total is the wait after which further input shows that it is still sending.
	total time.Duration
	// awaitsSilentNode continues the watch while the publisher's node does not answer.
	awaitsSilentNode bool
	// callerHost and isSRTCaller describe the connection that waits, if there is one.
	callerHost  []byte
	isSRTCaller bool
}

// inputWatch derives a publisherState from probe replies. Its only clock is the time for which the
// publisher's connection has waited for input, so no stall of a disk or a node counts as silence.
type inputWatch struct {
	limits                              watchLimits
	previous                            *inputProbeReply
	firstOffset                         protocol.Offset
	totalWait, consecutiveWait, silence time.Duration
	hasSent                             bool
	// backlogEnd is the media time that the encoder had reached when the watch began.
	backlogEnd time.Duration
	// idleReplyCount of replyCount replies were between two messages.
	replyCount, idleReplyCount int
}

func (w *inputWatch) addReply(reply inputProbeReply) (state publisherState, isDecided bool) {
	if !reply.HasSession {
		return publisherClosed, true
	}
	if w.previous == nil {
		w.backlogEnd = reply.MediaTime + reply.Backlog
	}
	previous := cmp.Or(w.previous, &reply)
	w.previous, w.firstOffset = &reply, cmp.Or(w.firstOffset, reply.Received)
	w.addWait(reply.InputWait - previous.InputWait)
	hasNewInput := reply.Received > previous.Received
	if hasNewInput {
		w.hasSent, w.silence = true, 0
	}
	// An encoder that has closed behind a slow link still delivers its backlog, so only later input counts.
	hasBacklog := w.detectBacklog(reply)
	if hasBacklog {
		w.totalWait = 0
	}
	switch {
	case reply.Received > w.firstOffset+maxBacklogBytes:
		return publisherSending, true
	case w.consecutiveWait < minInputWait, hasBacklog && w.silence < protectedLimits.silence && w.hasSent:
		return publisherSending, false
	case hasNewInput:
		return publisherSending, w.totalWait >= w.limits.total
	case w.hasSent:
		return publisherIntermittent, w.silence >= w.limits.silence
	default:
		return publisherSilent, w.silence >= w.limits.silence
	}
}

// checkTimeout refuses to fence a closed encoder whose input is still being committed. That input is
// finite and shrinks, so a later request succeeds. An end also waits through a stall, of up to maxProgressAge.
func (w *inputWatch) checkTimeout() error {
	if last := w.previous; last != nil && last.HasEncoderClosed && (w.hasSent || w.limits.awaitsSilentNode && last.HasRecentProgress) {
		return protocol.Errorf(protocol.CodeUnavailable, "the input of a direct encoder that has closed is still being committed after %v; try again", watchTimeout)
	}
	return nil
}

// detectBacklog reports whether to wait for an RTMP publisher that is behind real time. It is slow, or has
// a backlog on its own host. A proxy that queues whole messages makes even the latter's link look idle, so
// the wait is the longer, the likelier it is that the caller is the same encoder after its close.
func (w *inputWatch) detectBacklog(reply inputProbeReply) bool {
	if w.replyCount++; reply.IsBetweenMessages {
		w.idleReplyCount++
	}
	isLinkIdle := 100*w.idleReplyCount >= minIdlePercent*w.replyCount
	isOtherHost := w.limits.callerHost != nil && reply.Host != nil && !bytes.Equal(w.limits.callerHost, reply.Host)
	switch {
	case reply.MediaTime >= w.backlogEnd, isOtherHost && w.limits.isSRTCaller: // libsrt gives up after 3 s.
		return false
	case isOtherHost || w.limits.isSRTCaller:
		return !isLinkIdle
	default:
		return true
	}
}

func (w *inputWatch) addWait(wait time.Duration) {
	if wait < minProbeWait {
		w.consecutiveWait = 0
		return
	}
	w.totalWait, w.silence = w.totalWait+wait, w.silence+wait
	w.consecutiveWait += min(wait, maxProbeWait)
}
