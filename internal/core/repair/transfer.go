package repair

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// pollInterval is how long a request waits for its transfer or audit before the reply says to repeat it.
	pollInterval = 2 * time.Second
	// copySlotCount lets the running copies fill maxInFlightBytes. See getCopyWeight.
	copySlotCount = maxInFlightBytes / minBatchCost
	// minCopyWeight and minExchangeWeight allow 2,048 small copies, or 128 that also need lease rounds.
	minCopyWeight, minExchangeWeight = 4, 64
	// maxConcurrentUploads carries a node's 50 MB/s of ingest at 12.5 MB/s per connection.
	maxConcurrentUploads = 4
	// maxConcurrentArchivals lets one coordinator use the upload slots of several replicas.
	maxConcurrentArchivals = 4 * maxConcurrentUploads
)

// getCopyWeight returns the slots that a copy takes: the bytes that it can have in flight, in units of minBatchCost.
func getCopyWeight(sealed record.Descriptor) int {
	length := int(sealed.End - sealed.Start)
	return max((length/stripeBytes*batchBytes+min(length%stripeBytes, batchBytes))/minBatchCost, minCopyWeight)
}

// transferSet runs the copies or the uploads of a node, and answers the requests that await them.
type transferSet struct {
	workQueue[record.SegmentKey]
	env   *env.Env
	polls map[record.SegmentKey]*transferPoll
}

// transferPoll holds the requests for one transfer that arrived within one pollInterval.
type transferPoll struct {
	responders []func(*transferReply)
	timer      env.Timer
}

func newTransferSet(env *env.Env, slotCount int) transferSet {
	return transferSet{newWorkQueue[record.SegmentKey](slotCount), env, map[record.SegmentKey]*transferPoll{}}
}

func (t *transferSet) joinTransfer(key record.SegmentKey, priority, weight int, respond func(*transferReply), run func(done func(error))) {
	if t.polls[key] == nil {
		t.polls[key] = &transferPoll{timer: t.env.AfterFunc(pollInterval, func() { t.sendReplies(key, transferPending) })}
	}
	t.polls[key].responders = append(t.polls[key].responders, respond)
	// If the queue is full, the request that follows transferPending adds the job.
	t.addWeightedJob(key, priority, weight, func(release func()) {
		run(func(err error) {
			status := transferVerified
			if errors.Is(err, errNoSource) {
				status = transferStalled
			} else if err != nil {
				status = transferFailed
			}
			finish := func() {
				t.sendReplies(key, status)
				release()
			}
			if t.polls[key] != nil {
				finish()
			} else { // The next request is in flight, and must not restart the transfer.
				t.env.AfterFunc(pollInterval/2, finish)
			}
		})
	})
}

func (t *transferSet) sendReplies(key record.SegmentKey, status transferStatus) {
	poll := t.polls[key]
	if poll == nil {
		return
	}
	delete(t.polls, key)
	poll.timer.Stop()
	for _, respond := range poll.responders {
		respond(&transferReply{status})
	}
}
