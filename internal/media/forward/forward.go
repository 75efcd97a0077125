// Package forward publishes one broadcast to RTMP, RTMPS and SRT servers.
//
// Invariants:
//   - Each target has its own goroutine and subscription, so none delays another.
//   - A target is dialed only while the stream has new frames. One that closes an idle connection is
//     therefore dialed again when the pause ends, and not during it.
//   - No report holds the path or the query of a URL, which are usually secret.
package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/internal/media/srt"
)

const (
	dialTimeout = 10 * time.Second
	// The delay before a dial doubles from minRetryDelay to maxRetryDelay. A connection that has lasted
	// maxRetryDelay resets it.
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 4 * time.Second
	// endTimeout limits the wait for the targets after the end of the broadcast.
	endTimeout = 15 * time.Second
)

var errDialTimeout = fmt.Errorf("the server has not accepted the stream within %v", dialTimeout)

// Target is the address of a server.
type Target struct {
	// Name identifies the target without its secrets.
	Name    string
	address *url.URL
}

// ParseTargets checks the URLs. Its error quotes none.
func ParseTargets(urls []string) (targets []Target, err error) {
	for index, text := range urls {
		address, err := url.Parse(text)
		switch {
		case err != nil || address.Hostname() == "" || (address.Scheme != "rtmp" && address.Scheme != "rtmps" && address.Scheme != "srt"):
			err = errors.New("expected rtmp://HOST/APPLICATION/KEY, rtmps://HOST/APPLICATION/KEY or srt://HOST:PORT")
		case address.User != nil:
			err = errors.New("a user name and password are not supported")
		case address.Scheme == "srt":
			err = srt.ValidateTarget(address)
		}
		if err != nil {
			return nil, fmt.Errorf("the URL of target %d is not valid: %w", index+1, err)
		}
		targets = append(targets, Target{fmt.Sprintf("target %d (%s://%s)", index+1, address.Scheme, address.Host), address})
	}
	return targets, nil
}

// connection is rtmp.Target or srt.Target.
type connection interface {
	WriteFrames(frames []*demux.Frame) error
	Finish(ctx context.Context)
	Close()
}

func (t Target) dial(ctx context.Context, onFailure func(error), onOmission func(text string)) (connection, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, dialTimeout, errDialTimeout)
	defer cancel()
	if t.address.Scheme == "srt" {
		return srt.DialTarget(ctx, t.address, onFailure)
	}
	return rtmp.DialTarget(ctx, t.address, onFailure, onOmission)
}

// Run forwards source until its broadcast ends, and closes it. It fails if the source does, or if a target
// was never reached or cannot carry the stream. report gets one line for each change of a target, from any goroutine.
func Run(ctx context.Context, source feed.Source, targets []Target, report func(text string)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frames, results := feed.New(), make([]error, len(targets))
	var senders sync.WaitGroup
	for index, target := range targets {
		s := &sender{Target: target, subscription: frames.Subscribe(), report: report}
		s.subscription.SkipToKeyframe()
		senders.Go(func() { results[index] = s.run(ctx) })
	}
	allEnded := make(chan struct{})
	go func() {
		defer close(allEnded)
		senders.Wait()
		cancel()
	}()
	feedCtx, account := (&feed.Budget{MaxBytes: math.MaxInt64}).OpenAccount(ctx)
	defer account.Close()
	err := frames.Run(feedCtx, source, account)
	isStopped := ctx.Err() != nil
	if !feed.IsEnd(err) {
		cancel()
	}
	defer time.AfterFunc(endTimeout, cancel).Stop()
	<-allEnded
	if errors.Is(err, io.EOF) || isStopped {
		return errors.Join(results...)
	}
	return err
}
