package direct

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

const (
	// An eviction is a takeover from a publisher that is still sending. After maxEvictionCount in a
	// row, the publisher keeps the stream while it sends. The count is odd, so the newer of two
	// encoders wins.
	maxEvictionCount = 3
	// evictionWindow is the longest interval between evictions in a row.
	evictionWindow = reconnectWindow
	probeInterval  = 50 * time.Millisecond
)

// probeLimits bounds the observation of the current publisher.
type probeLimits struct {
	// silence is the time without a commit after which the publisher counts as gone.
	silence time.Duration
	// total is the time after which a further commit shows that it is still sending.
	total time.Duration
}

var (
	// handoverLimits lets a closed connection commit what its node has already received.
	handoverLimits = probeLimits{silence: 500 * time.Millisecond, total: 750 * time.Millisecond}
	// protectedLimits is longer, so that neither a short stall nor a closing connection is misjudged.
	protectedLimits = probeLimits{silence: 1200 * time.Millisecond, total: 2 * time.Second}
)

// evictionHistory is the annotation of a direct session: a version byte, count, and the wall time
// in big-endian Unix seconds. Clock skew can only change which encoder wins.
type evictionHistory struct {
	count        uint8
	lastEviction time.Time
}

const historyVersion, historyBytes = 1, 10

func encodeHistory(history evictionHistory) []byte {
	if history.count == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64([]byte{historyVersion, history.count}, uint64(history.lastEviction.Unix()))
}

func decodeHistory(annotation []byte) evictionHistory {
	if len(annotation) != historyBytes || annotation[0] != historyVersion {
		return evictionHistory{}
	}
	return evictionHistory{annotation[1], time.Unix(int64(binary.BigEndian.Uint64(annotation[2:])), 0)}
}

// snapshotResolver is the part of *logreader.Reader that observes a publisher.
type snapshotResolver interface {
	ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error)
}

// arbitrateTakeover decides whether a new session may replace the open one, which has history.
// It returns the history of the new session.
func arbitrateTakeover(ctx context.Context, resolver snapshotResolver, stream string, history evictionHistory) (evictionHistory, error) {
	if history.count >= maxEvictionCount {
		if probePublisher(ctx, resolver, stream, protectedLimits) == publisherSending {
			return history, protocol.Errorf(protocol.CodeConflict, "two encoders publish stream %q; after %d evictions in a row, the other one keeps it while it sends", stream, history.count)
		}
		return evictionHistory{}, nil
	}
	if time.Since(history.lastEviction) > evictionWindow {
		history = evictionHistory{}
	}
	switch probePublisher(ctx, resolver, stream, handoverLimits) {
	case publisherClosed:
		return evictionHistory{}, nil
	case publisherSilent:
		return history, nil
	default:
		return evictionHistory{history.count + 1, time.Now()}, nil
	}
}

type publisherState int

const (
	publisherClosed publisherState = iota
	publisherSilent
	// publisherIntermittent committed during the probe, and then was silent.
	publisherIntermittent
	publisherSending
)

// probePublisher watches the committed offset. An owner that does not answer counts as silent. Time
// is counted in ticks, so that a stall of this process is not taken for the publisher's silence.
func probePublisher(ctx context.Context, resolver snapshotResolver, stream string, limits probeLimits) publisherState {
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshots := make(chan read.Snapshot)
	poller.Go(func() { pollSnapshots(ctx, resolver, stream, snapshots) })

	var previous *read.Snapshot
	var elapsed, silence time.Duration
	state := publisherSilent
	for ticks := time.Tick(probeInterval); silence < limits.silence && ctx.Err() == nil; {
		select {
		case <-ticks:
			elapsed, silence = elapsed+probeInterval, silence+probeInterval
		case snapshot := <-snapshots:
			switch {
			case snapshot.Record.Open == nil:
				return publisherClosed
			case previous == nil:
			case snapshot.CommittedOffset == previous.CommittedOffset:
				continue
			case elapsed >= limits.total:
				return publisherSending
			default:
				state = publisherIntermittent
			}
			previous, silence = &snapshot, 0
		}
	}
	return state
}

// pollSnapshots retries after an error, and returns when ctx ends.
func pollSnapshots(ctx context.Context, resolver snapshotResolver, stream string, snapshots chan<- read.Snapshot) {
	for ctx.Err() == nil {
		if snapshot, err := resolver.ResolveSnapshot(ctx, stream); err == nil {
			select {
			case snapshots <- snapshot:
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
		}
	}
}
