package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// A predecessor is a Publisher that delivers the orphan of a killed run, and only into the open broadcast of that run.
// An orphan with a session resumes it, which a node refuses after a takeover, an end or a deletion. One without
// a session starts one only directly after the delivery of the orphan before it, and only if no other session has followed.

const (
	// maxLiveFirstWait is how long the input of a connected live-first Publisher waits for the backlogs of earlier runs.
	maxLiveFirstWait = 2 * time.Second
	// inFlightTimeout limits the wait for the acks of what is then in flight, which an export would repeat.
	inFlightTimeout = 2 * time.Second
)

var (
	errBroadcastEnded   = errors.New("its broadcast has ended")
	errBroadcastUnknown = errors.New("the node does not report whether its broadcast is open; that requires release 0.5")
	errStreamTakenOver  = errors.New("another publisher has taken the stream")
	errLiveInputWaited  = fmt.Errorf("live-first input has waited for %v", maxLiveFirstWait)
)

// deliverOrphans returns once each orphan that isOwnBacklog is delivered, or is being exported.
func (p *Publisher) deliverOrphans(orphans []spool.Orphan) {
	ctx, cancel := context.WithCancelCause(p.ctx)
	defer cancel(nil)
	limitWait := sync.OnceFunc(func() {
		p.workers.Go(func() {
			err := p.waitUntil(ctx, func() bool { return p.countUnackedBytes() > 0 }, nil)
			if err == nil && clock.Wait(ctx, maxLiveFirstWait) == nil {
				cancel(errLiveInputWaited)
			}
		})
	})
	options := PublisherOptions{
		IsLive: p.options.IsLive, LiveFirst: p.options.LiveFirst, OnDisconnect: p.options.OnDisconnect, isPredecessor: true,
		OnAck: func(protocol.Offset) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.stalledSince = time.Now()
		},
	}
	if p.options.LiveFirst {
		options.OnResume = func(ResumeEvent) { limitWait() }
	}
	followsDelivery := false
	for _, orphan := range orphans {
		if p.isOwnBacklog(orphan) {
			var err error
			options.previousEpoch, err = p.deliverOrphan(ctx, orphan, options, checkOrphan(orphan, followsDelivery))
			followsDelivery = err == nil
		}
	}
}

// checkOrphan returns the reason, if any, for which orphan is exported without asking a node.
func checkOrphan(orphan spool.Orphan, followsDelivery bool) error {
	switch {
	case orphan.Error != nil:
		return orphan.Error
	case len(orphan.ExportedPaths) > 0:
		return errors.New("its export has begun")
	case !orphan.HasResumed && !followsDelivery:
		return errors.New("it has no session, and could replace another publisher")
	default:
		return nil
	}
}

// deliverOrphan returns once the orphan is delivered, with the epoch of its last Resume, or cannot be. It then exports the rest in the background.
func (p *Publisher) deliverOrphan(ctx context.Context, orphan spool.Orphan, options PublisherOptions, checkError error) (epoch protocol.Epoch, _ error) {
	var predecessor *Publisher
	err := cmp.Or(checkError, context.Cause(ctx))
	if err == nil {
		p.options.OnWarning(fmt.Sprintf("delivering %d unacked bytes of an earlier run from %s before the new input, if its broadcast is still open", orphan.UnackedBytes, orphan.Directory))
		options.SpoolDirectory = orphan.Directory
		predecessor, err = newPublisher(p.config, p.stream, options, p.syncs.GetFileSystem())
	}
	if err == nil {
		err = p.waitForPredecessor(ctx, predecessor)
		epoch = predecessor.GetStatus().LastResume.Epoch
	}
	p.workers.Go(func() {
		var closeError error
		if predecessor != nil {
			closeError = predecessor.Close()
		}
		exportError := errors.Join(closeError, describeExport(spool.ExportOrphan(p.syncs.GetFileSystem(), orphan.Directory)))
		if exportError != nil {
			p.options.OnWarning(fmt.Sprintf("the backlog of an earlier run was not delivered (%v): %v", err, exportError))
		}
	})
	return epoch, err
}

// waitForPredecessor returns once predecessor has stopped, and an error if it still has unacked bytes.
func (p *Publisher) waitForPredecessor(ctx context.Context, predecessor *Publisher) error {
	p.predecessor.Store(predecessor)
	err := predecessor.Flush(ctx)
	if errors.Is(err, errLiveInputWaited) {
		predecessor.stopAfterSentChunks(p.ctx)
	}
	predecessor.stop(ErrClosed)
	predecessor.workers.Wait()
	final := predecessor.GetStatus()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.predecessor.Store(nil)
	p.status.AckedBytes += final.AckedBytes
	return err
}

// stopAfterSentChunks stops a predecessor once it has no unacked chunk in flight, or returns after inFlightTimeout.
func (p *Publisher) stopAfterSentChunks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inFlightTimeout)
	defer cancel()
	_ = p.waitUntil(ctx, func() bool {
		if p.current != nil && p.current.sentPosition > p.session.AckedPosition {
			p.sendablePosition = p.current.sentPosition
			return false
		}
		p.stop(ErrClosed) // Under the mutex, no further chunk is sent.
		return true
	}, nil)
}

// The remaining methods require the mutex.

// needsBroadcastCheck makes a Hello ask for a Session, which says whether the broadcast is open.
func (p *Publisher) needsBroadcastCheck() bool {
	return p.options.isPredecessor && !p.hasCheckedBroadcast
}

// mayOwnStream reports that the latest session may be this one. It then keeps its token, which a node refuses if another has followed.
func (p *Publisher) mayOwnStream() bool { return p.session.HasResumed || p.hasRequestedTakeover }

// checkBroadcast stops a predecessor that would begin a broadcast, or replace another publisher. A session whose
// own End was committed still resumes, since only that shows which of its bytes are stored.
func (p *Publisher) checkBroadcast(latest protocol.LatestSession) error {
	p.hasCheckedBroadcast = true
	switch {
	case latest.IsTimedOut, latest.IsEnded && !p.session.HasResumed:
		p.stop(errBroadcastEnded)
	case latest.Epoch == 0:
		p.stop(errBroadcastUnknown)
	case latest.Epoch > p.options.previousEpoch && !p.mayOwnStream():
		p.stop(errStreamTakenOver)
	}
	return p.Err()
}
