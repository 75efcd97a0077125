package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const maxWebhookLatency = 100 * time.Millisecond

var errWebhookFailed = errors.New("the webhook request or its reply was lost")

// webhookFaults is the state of the simulated receiver.
type webhookFaults struct {
	// requestLossProbability is 1 while the receiver is down.
	requestLossProbability, replyLossProbability float64
	// blockedNodes have no route to the receiver.
	blockedNodes []*world.Node
}

// webhookClient implements broadcast.Receiver for one boot.
type webhookClient struct {
	*Cluster
	env *env.Env
}

func (c webhookClient) SendEvent(event protocol.Event, done func(error)) {
	stream, err := c.oracle.GetStream(event.Data.Stream), errWebhookFailed
	stream.CheckEvent(event)
	eventCount := len(stream.ListEvents())
	if !c.DrawBool(c.webhooks.requestLossProbability) && !slices.Contains(c.webhooks.blockedNodes, c.GetNode(c.env.Self)) {
		stream.ObserveReceipt(event)
		if !c.DrawBool(c.webhooks.replyLossProbability) {
			err = nil
		}
	}
	c.Tracef("%s webhook: %s %+v error=%v", c.env.Self, event.Type, event.Data, err)
	latency := c.DrawDuration(maxWebhookLatency)
	if len(stream.ListEvents()) > eventCount {
		c.receiverTimes[stream] += latency
	}
	c.env.AfterFunc(latency, func() { done(err) })
}

func (f *injector) failReceiver(*world.Node) {
	f.webhooks = webhookFaults{requestLossProbability: drawElement(f.Random, 0, 0.5, 1, 1), replyLossProbability: drawElement(f.Random, 0, 0.5)}
	f.scheduleReversalAfter(drawElement(f.Random, f.drawFaultDuration(), f.scenario.faultPhaseDuration), func() { f.webhooks = webhookFaults{} })
}

func (f *injector) requestListing(node *world.Node) { f.listRandomPages(node, f.trackRequest(node)) }

func (s *simulation) listRandomPages(node *world.Node, done func(error)) {
	stream := drawElement(s.Random, s.streams...).Stream
	query := broadcast.Query{Stream: drawElement(s.Random, "", stream.Name), MaxCount: drawElement(s.Random, 2, 100)}
	s.listBroadcasts(node, stream, query, func(_ []broadcast.Listed, err error) { done(err) })
}

// listBroadcasts reads every page of query, and checks the broadcasts of stream.
func (c *Cluster) listBroadcasts(node *world.Node, stream *oracle.Stream, query broadcast.Query, done func([]broadcast.Listed, error)) {
	var all []broadcast.Listed
	var readPage func(*engine.Engine)
	check := stream.ObserveListing()
	query.Patterns, query.To = []string{"*"}, math.MaxInt64
	readPage = func(e *engine.Engine) {
		e.Broadcasts.ListBroadcasts(query, func(page broadcast.Page, err error) {
			c.Tracef("%s operator: broadcasts %+v error=%v", node.ID, page, err)
			all, query.After = append(all, page.Broadcasts...), page.Next
			switch {
			case err != nil:
				done(nil, err)
			case page.Next != localindex.Position{}:
				readPage(e)
			default:
				check(all)
				done(all, nil)
			}
		})
	}
	c.runOnEngine(node, readPage)
}

// auditBroadcasts follows the end of all publishers.
func (s *simulation) auditBroadcasts() {
	if s.config.HasReceiver {
		s.awaitEvents()
	}
	node, result := s.drawClientNode(), errNoReply
	s.listRandomPages(node, func(err error) { result = err })
	s.RunUntil(s.recoveryTimeout, func() bool { return !errors.Is(result, errNoReply) })
	if result != nil {
		oracle.Failf(oracle.Progress, "broadcasts cannot be listed through %s: %v", node.ID, result)
	}
}

// awaitEvents applies one timeout to all events. A stream's events are delivered one at a time, so it
// excludes the receiver's time to answer the first delivery of each.
func (s *simulation) awaitEvents() {
	deadline := s.Now() + s.recoveryTimeout
	clear(s.receiverTimes)
	for slices.ContainsFunc(s.streams, func(stream *streamWorkload) bool { return stream.CheckEventsComplete() != nil }) {
		s.RunFor(pollInterval)
		s.checkReadLag()
		for _, stream := range s.streams {
			err := stream.CheckEventsComplete()
			if err != nil && s.Now() >= deadline+s.receiverTimes[stream.Stream] {
				oracle.Failf(oracle.Progress, "after %v without faults, plus %v in the receiver: stream %q: %v", s.recoveryTimeout, s.receiverTimes[stream.Stream], stream.Name, err)
			}
		}
	}
}

// describeEvents reports the received events as TYPE@OFFSET.
func (s *scriptStep) describeEvents() string {
	var descriptions []string
	for _, event := range s.stream.ListEvents() {
		descriptions = append(descriptions, fmt.Sprintf("%s@%d", strings.TrimPrefix(string(event.Type), "broadcast."), event.Data.Offset))
	}
	return fmt.Sprint(descriptions)
}

// countEvents reports the number of received events, once they are complete.
func (s *scriptStep) countEvents() string {
	err := s.stream.CheckEventsComplete()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(len(s.stream.ListEvents()))
}

// describeBroadcasts reports the listed broadcasts as START-END, where an END of 0 is a live one's.
func (s *scriptStep) describeBroadcasts() string {
	return s.awaitResult(func(done func(string)) {
		s.listBroadcasts(s.getFirstNode(), s.stream, broadcast.Query{MaxCount: 100}, func(all []broadcast.Listed, err error) {
			var descriptions []string
			for _, listed := range all {
				descriptions = append(descriptions, fmt.Sprintf("%d-%d", listed.RetainedStart, listed.End))
			}
			done(formatResult(fmt.Sprint(descriptions), err))
		})
	})
}

// checkHistorySize fails if the latest chosen record lists more broadcasts and events than the argument.
func (s *scriptStep) checkHistorySize() string {
	history := s.stream.GetRecord().GetHistory()
	if count := len(history.Broadcasts) + len(history.Events); count > must(strconv.Atoi(s.arguments[0])) {
		return fmt.Sprintf("%d entries", count)
	}
	return resultOK
}

func (s *scriptStep) jumpWallClocks() {
	delta := must(time.ParseDuration(s.takeOption("by", "")))
	for _, id := range parseNodeIDs(s.arguments) {
		s.GetNode(id).JumpWallClock(delta)
	}
}

// skipTime advances both clocks of every node, as a suspension of all machines would.
func (s *scriptStep) skipTime() {
	delta := must(time.ParseDuration(s.takeOption("by", "")))
	for _, node := range s.Nodes {
		node.JumpWallClock(delta)
		node.AdvanceMonotonicClock(delta)
	}
}

// checkEventTimes fails if a received event is dated outside the run.
func (s *scriptStep) checkEventTimes() string {
	for _, event := range s.stream.ListEvents() {
		if age := s.WallTime().Sub(event.Timestamp); age < 0 || age > s.Now() {
			return fmt.Sprintf("%s has age %v", event.Type, age)
		}
	}
	return resultOK
}
