package directinput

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
	minProbeWait = ProbeInterval / 10
	maxProbeWait = 2 * ProbeInterval
	// MaxBacklogBytes exceeds Linux's largest default TCP buffers, so an encoder that delivers more
	// is still sending.
	MaxBacklogBytes = 48 << 20
	// minIdlePercent of the probes between two messages show an idle link. The packets of a backlog are
	// full, and rarely end with a message.
	minIdlePercent = 60
)

// PublisherState is the result of a watch.
type PublisherState int

const (
	// PublisherNotDirect is the state of a stream without an RTMP or SRT connection to observe.
	PublisherNotDirect PublisherState = iota
	// PublisherClosed has no input left to commit, or an end no longer waits for it.
	PublisherClosed
	// PublisherSilent includes a publisher whose node does not answer.
	PublisherSilent
	// PublisherIntermittent sent during the watch, and then was silent.
	PublisherIntermittent
	// PublisherSending still sends at the end of the watch.
	PublisherSending
	// PublisherBacklogged still has a backlog after WatchTimeout.
	PublisherBacklogged
)

// Limits bounds the observation of a publisher.
type Limits struct {
	// Silence is the wait without input after which the publisher counts as silent.
	Silence time.Duration
	// Total is the wait after which further input shows that it is still sending.
	Total time.Duration
	// CanWait continues the watch while the publisher's node does not answer, or commits nothing.
	CanWait bool
	// CallerHost and IsSRTCaller describe the connection that waits, if there is one.
	CallerHost  []byte
	IsSRTCaller bool
}

var (
	// HandoverLimits lets an encoder that is closing deliver its last frames.
	HandoverLimits = Limits{Silence: 500 * time.Millisecond, Total: 750 * time.Millisecond}
	// ProtectedLimits is longer, so that neither a short stall nor a closing connection is misjudged.
	ProtectedLimits = Limits{Silence: 1200 * time.Millisecond, Total: 2 * time.Second}
	// EndLimits can wait for a node, because no encoder loses video meanwhile.
	EndLimits = Limits{Total: minInputWait, CanWait: true}
)

// Watch derives a PublisherState from probe replies. Its only clock is the time for which the
// publisher's connection has waited for input, so no stall of a disk or a node counts as silence.
type Watch struct {
	Limits
	previous                            *Reply
	firstOffset                         protocol.Offset
	totalWait, consecutiveWait, silence time.Duration
	hasSent                             bool
	// hasProgress is set once the node has read or committed input during the watch.
	hasProgress bool
	// backlogEnd is the media time that the encoder had reached when the watch began.
	backlogEnd time.Duration
	// idleReplyCount of replyCount replies were between two messages.
	replyCount, idleReplyCount int
}

// AddReply returns the state that the replies so far suggest, and whether it is final.
func (w *Watch) AddReply(reply Reply) (state PublisherState, isDecided bool) {
	if !reply.HasSession {
		return PublisherClosed, true
	}
	if w.previous == nil {
		w.backlogEnd = reply.MediaTime + reply.Backlog
	}
	previous := cmp.Or(w.previous, &reply)
	w.previous, w.firstOffset = &reply, cmp.Or(w.firstOffset, reply.Received)
	w.addWait(reply.InputWait - previous.InputWait)
	hasNewInput := reply.Received > previous.Received
	w.hasProgress = w.hasProgress || hasNewInput || reply.Committed > previous.Committed
	if hasNewInput {
		w.hasSent, w.silence = true, 0
	}
	// An encoder that has closed behind a slow link still delivers its backlog, so only later input counts.
	hasBacklog := w.detectBacklog(reply)
	if hasBacklog {
		w.totalWait = 0
	}
	switch {
	case reply.Received > w.firstOffset+MaxBacklogBytes:
		return PublisherSending, true
	case w.consecutiveWait < minInputWait, hasBacklog && w.silence < ProtectedLimits.Silence && w.hasSent:
		return PublisherSending, false
	case hasNewInput:
		return PublisherSending, w.totalWait >= w.Total
	case w.hasSent:
		return PublisherIntermittent, w.silence >= w.Silence
	default:
		return PublisherSilent, w.silence >= w.Silence
	}
}

// detectBacklog reports whether to wait for an RTMP publisher that is behind real time. It is slow, or has
// a backlog on its own host. A proxy that queues whole messages makes even the latter's link look idle, so
// the wait is the longer, the likelier it is that the caller is the same encoder after its close. After a wrong guess, the
// backlog becomes a remainder.
func (w *Watch) detectBacklog(reply Reply) bool {
	w.replyCount++
	if reply.IsBetweenMessages {
		w.idleReplyCount++
	}
	isLinkIdle := 100*w.idleReplyCount >= minIdlePercent*w.replyCount
	isOtherHost := w.CallerHost != nil && reply.Host != nil && !bytes.Equal(w.CallerHost, reply.Host)
	switch {
	case reply.MediaTime >= w.backlogEnd, isOtherHost && w.IsSRTCaller: // libsrt gives up after 3 s.
		return false
	case isOtherHost || w.IsSRTCaller:
		return !isLinkIdle
	default:
		return true
	}
}

func (w *Watch) addWait(wait time.Duration) {
	if wait < minProbeWait {
		w.consecutiveWait = 0
		return
	}
	w.totalWait, w.silence = w.totalWait+wait, w.silence+wait
	w.consecutiveWait += min(wait, maxProbeWait)
}
