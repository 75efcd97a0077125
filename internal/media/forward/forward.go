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
	"slices"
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
	// A server may confirm the publication, and refuse it later by closing. MediaMTX reads 2 s of media, and delays
	// its refusal by up to 4 s. A connection that lasts acceptanceDuration shows that the server takes the stream.
	acceptanceDuration = 8 * time.Second
)

var errDialTimeout = fmt.Errorf("the server has not accepted the stream within %v", dialTimeout)

// Target is the address of a server.
type Target struct {
	// Name identifies the target without its secrets.
	Name string
	// dial calls onFailure once the connection has failed or is closed, and onOmission if it cannot carry a track.
	dial func(ctx context.Context, onFailure func(error), onOmission func(text string)) (connection, error)
}

// ParseTargets checks the URLs. Its error quotes none.
func ParseTargets(urls []string) (targets []Target, err error) {
	for index, text := range urls {
		server, target, err := parseTarget(text)
		if err != nil {
			return nil, fmt.Errorf("the URL of target %d is not valid: %w", index+1, err)
		}
		target.Name = fmt.Sprintf("target %d (%s://%s)", index+1, server.Scheme, server.Host)
		targets = append(targets, target)
	}
	return targets, nil
}

func parseTarget(text string) (server *url.URL, target Target, err error) {
	address, err := rtmp.ParseTargetAddress(text)
	server = address.Server
	if err == nil && server.Scheme == "srt" {
		server, err = url.Parse(text)
	}
	switch {
	case err != nil || server.Hostname() == "" || (server.Scheme != "rtmp" && server.Scheme != "rtmps" && server.Scheme != "srt"):
		err = errors.New("expected rtmp://HOST/APPLICATION/KEY, rtmps://HOST/APPLICATION/KEY or srt://HOST:PORT")
	case server.User != nil:
		err = errors.New("a user name and password are not supported")
	case server.Scheme == "srt":
		err = srt.ValidateTarget(server)
		target.dial = func(ctx context.Context, onFailure func(error), _ func(string)) (connection, error) {
			return srt.DialTarget(ctx, server, onFailure)
		}
	default:
		target.dial = func(ctx context.Context, onFailure func(error), onOmission func(string)) (connection, error) {
			return rtmp.DialTarget(ctx, address, onFailure, onOmission)
		}
	}
	return server, target, err
}

// connection is rtmp.Target or srt.Target.
type connection interface {
	WriteFrames(frames []*demux.Frame) error
	Finish(ctx context.Context)
	Close()
}

// Run forwards source until its broadcast ends, and closes it. It fails if the source does, or if a target
// has accepted no connection or cannot carry the stream. report gets one line for each change of a target, from any goroutine.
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
		if !slices.Contains(results, nil) { // Otherwise the feed has ended, and its result must not look like a stop.
			cancel()
		}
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
