package ingest

import "time"

const (
	// maxRunningTakeovers lets all takeovers of an ordinary storm, up to 350 per node, start at once.
	maxRunningTakeovers = 384
	// minRunningTakeovers still completes 400 per second at two round trips of 120 ms and their syncs.
	minRunningTakeovers = 128
	// halvingReplyMargin is the env.Env.ReplyMargin at which the limit for queued takeovers is half of maxRunningTakeovers.
	halvingReplyMargin = 500 * time.Millisecond
	// maxUnexplainedWait is how long a takeover stays queued while replies are on time. The running ones then lack a
	// quorum, not CPU time. It counts toward quorumTimeout, so a refusal is no later for it.
	maxUnexplainedWait = 500 * time.Millisecond
	queueCheckInterval = 100 * time.Millisecond
)

// takeoverQueue bounds the takeovers for encoders that run at once. More of them would only lengthen the
// queues that they all wait in, and delay the node's established sessions. The limits on connections bound its length.
type takeoverQueue struct {
	// resumes go before newSessions. Both are in order of arrival, and may hold closed owners.
	resumes, newSessions []queuedTakeover
	runningCount         int
	isCheckScheduled     bool
}

type queuedTakeover struct {
	owner *Owner
	// queuedAt is a running time.
	queuedAt time.Duration
}

func (q *takeoverQueue) isEmpty() bool { return len(q.resumes)+len(q.newSessions) == 0 }

// enqueueTakeover starts the takeover of o at once if the limit allows it, or if heartbeats already show that it will fail.
func (s *Service) enqueueTakeover(o *Owner) {
	q, queued := &s.takeoverQueue, queuedTakeover{o, s.env.GetRunningTime()}
	switch {
	case q.isEmpty() && q.runningCount < maxRunningTakeovers, s.checkQuorum(o.hello.Stream) != nil:
		o.runTakeover()
		return
	case o.hello.State.Attempt > 0:
		q.resumes = append(q.resumes, queued)
	default:
		q.newSessions = append(q.newSessions, queued)
	}
	s.scheduleQueueCheck()
}

func (s *Service) scheduleQueueCheck() {
	if q := &s.takeoverQueue; !q.isCheckScheduled && !q.isEmpty() {
		q.isCheckScheduled = true
		s.env.AfterFunc(queueCheckInterval, func() {
			q.isCheckScheduled = false
			s.startQueuedTakeovers()
			s.scheduleQueueCheck()
		})
	}
}

func (s *Service) startQueuedTakeovers() {
	q, margin := &s.takeoverQueue, s.env.ReplyMargin
	limit := max(minRunningTakeovers, int(maxRunningTakeovers*halvingReplyMargin/(halvingReplyMargin+margin)))
	for _, waiting := range []*[]queuedTakeover{&q.resumes, &q.newSessions} {
		for len(*waiting) > 0 {
			next := (*waiting)[0]
			waitTime := s.env.GetRunningTime() - next.queuedAt
			if q.runningCount >= limit && (margin > 0 || waitTime+queueCheckInterval < maxUnexplainedWait) {
				break
			}
			(*waiting)[0], *waiting = queuedTakeover{}, (*waiting)[1:]
			if next.owner.state != ownerClosed {
				next.owner.runTakeover()
				next.owner.takeover.startQuorumTimer(quorumTimeout - min(waitTime, maxUnexplainedWait))
			}
		}
	}
}

// clearTakeover lets the next queued takeover start.
func (o *Owner) clearTakeover() {
	if s := o.service; o.takeover != nil {
		o.takeover = nil
		s.takeoverQueue.runningCount--
		if !s.takeoverQueue.isEmpty() {
			s.env.Post(s.startQueuedTakeovers)
		}
	}
}
