package check

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

// fixture is a correct history, with names for the records that tests change.
//
// Session 1 writes 0 to 200 at epoch 1, moves, writes up to 400 at epoch 2, and ends. Session 2
// writes 400 to 500 at epoch 3, and is ended by a request. Then the key is reset.
type fixture struct {
	*history.History
	stream, agentStream              *history.Stream
	first, moved, second, refused    *history.Attempt
	follow, audit, clip, live        *history.Read
	status, end, key, reset, listing *history.Request
}

func toTime(seconds float64) history.Time { return history.Time(seconds * float64(time.Second)) }

func newInterval(start, end float64) history.Interval {
	return history.Interval{Start: toTime(start), End: toTime(end)}
}

// newSession produces a keyframe of 100 bytes every second.
func newSession(contentSeed uint64, start float64, offset int64, chunkCount int, attempts ...*history.Attempt) *history.Session {
	s := &history.Session{ContentSeed: contentSeed, KeyGeneration: 1, Attempts: attempts}
	for index := range chunkCount {
		s.Chunks = append(s.Chunks, history.SourceChunk{CreatedAt: toTime(start + float64(index)), Offset: offset + 100*int64(index), Length: 100, IsKeyframe: true})
	}
	return s
}

// newAttempt sends its Hello 0.2 s after start, resumes at 0.4 s, and gets acks at 1.1 s, 2.1 s and so on.
func newAttempt(number uint32, start float64, epoch, offset int64, ackCount int) *history.Attempt {
	a := &history.Attempt{Number: number, Node: "ams/1", HelloAt: toTime(start + 0.2), ResumedAt: toTime(start + 0.4), ClosedAt: toTime(start + 3), Epoch: epoch, ResumeOffset: offset}
	a.Acks = []history.Ack{{At: a.ResumedAt, Offset: offset}}
	for index := 1; index <= ackCount; index++ {
		a.Acks = append(a.Acks, history.Ack{At: toTime(start + float64(index) + 0.1), Offset: offset + 100*int64(index)})
	}
	return a
}

func newRange(at float64, contentSeed uint64, position, offset, epoch int64, attempt, flags uint32) history.Range {
	checksum := history.ComputeChecksum(history.GenerateContent(contentSeed, position, 100))
	return history.Range{At: toTime(at), Offset: offset, Length: 100, Epoch: epoch, Attempt: attempt, Flags: flags, Checksum: checksum}
}

func newDelivery(at float64, eventType, broadcast string, epoch, offset int64) history.Delivery {
	event := history.Event{ID: fmt.Sprint(eventType, epoch), Type: eventType, Data: history.EventData{Broadcast: broadcast, Epoch: epoch, Offset: offset}}
	return history.Delivery{At: toTime(at), WebhookID: event.ID, HasValidSignature: true, WasAccepted: true, Event: event}
}

func newFixture() *fixture {
	f := &fixture{first: newAttempt(1, 1, 1, 0, 2), moved: newAttempt(2, 3, 2, 200, 2), second: newAttempt(1, 10, 3, 400, 1)}
	f.moved.EndSentAt, f.moved.EndedAt, f.moved.EndOffset = toTime(5.2), toTime(5.4), 400
	f.refused = &history.Attempt{Number: 2, HelloAt: toTime(14), RefusedAt: toTime(14.2), Failure: history.Failure{Code: "stream_ended"}}
	f.stream = &history.Stream{
		Name:     "news",
		Sessions: []*history.Session{newSession(1, 2, 0, 4, f.first, f.moved), newSession(2, 11, 400, 2, f.second, f.refused)},
		Audits:   []history.Audit{{EndOffset: 500, IsComplete: true}},
		Deliveries: []history.Delivery{
			newDelivery(2.5, started, "a", 1, 0), newDelivery(3.5, interrupted, "a", 1, 200), newDelivery(3.6, resumed, "a", 2, 200),
			newDelivery(6, ended, "a", 2, 400), newDelivery(11.5, started, "b", 3, 400), newDelivery(14, ended, "b", 4, 500),
		},
		ListedBroadcasts: []history.Broadcast{{ID: "a", EndOffset: 400}, {ID: "b", StartOffset: 400, EndOffset: 500}},
	}
	f.agentStream = &history.Stream{
		Name: "agent", Agent: &history.AgentRun{Interval: newInterval(1, 5), InputClosedAt: toTime(4), InputBytes: 100},
		Deliveries:       []history.Delivery{newDelivery(2, started, "agent~0", 1, 0), newDelivery(5, ended, "agent~0", 1, 100)},
		ListedBroadcasts: []history.Broadcast{{ID: "agent~0", Stream: "agent", EndOffset: 100}},
	}
	f.History = &history.History{
		Streams:      map[string]*history.Stream{"news": f.stream, "agent": f.agentStream},
		EraseAnswers: []history.EraseAnswer{{WasRunning: true}},
	}
	f.addReads()
	f.addLiveReads()
	f.addRequests()
	return f
}

// addLiveReads lets a reader skip to the last chunk of session 1, and leaves that of session 2 in its live log.
func (f *fixture) addLiveReads() {
	f.live = &history.Read{Interval: newInterval(2.1, 5.3), Follows: true, Ranges: []history.Range{newRange(2.2, 1, 0, 0, 1, 1, 3), newRange(5.2, 1, 300, 300, 2, 2, 3)}}
	f.second.LiveRanges = []history.LiveRange{{StartOffset: 500, EndOffset: 600}}
	f.stream.LiveReads, f.stream.Remainders = []*history.Read{f.live}, []*history.Read{{Ranges: []history.Range{newRange(30, 2, 100, 500, 3, 1, 1)}}}
}

func (f *fixture) addReads() {
	ranges := []history.Range{
		newRange(2.2, 1, 0, 0, 1, 1, 3), newRange(3.2, 1, 100, 100, 1, 1, 1), newRange(4.2, 1, 200, 200, 2, 2, 1),
		newRange(5.2, 1, 300, 300, 2, 2, 1), newRange(20, 2, 0, 400, 3, 1, 3),
	}
	f.follow = &history.Read{Interval: newInterval(1.5, 9), Follows: true, IsComplete: true, Ranges: slices.Clone(ranges[:4])}
	for index := range ranges {
		ranges[index].At = toTime(20.5)
	}
	f.audit = &history.Read{Interval: newInterval(20, 21), IsComplete: true, Ranges: ranges}
	f.clip = &history.Read{Interval: newInterval(20, 21), IsComplete: true, StartTime: toTime(3.5), EndTime: toTime(3.8), Offset: 100, Ranges: slices.Clone(ranges[1:2])}
	f.stream.Reads = []*history.Read{f.follow, f.audit, f.clip}
}

func (f *fixture) addRequests() {
	f.status = f.addRequest(history.GetStatus, 7, http.StatusOK)
	f.status.Reply = history.Reply{State: "ended", Epoch: 2, CommittedOffset: 400, Segments: []history.Segment{{EndOffset: 400, Replicas: []string{"ams/1", "mil/1"}}}}
	f.listing = f.addRequest(history.ListBroadcasts, 7, http.StatusOK)
	f.listing.Reply.Broadcasts = []history.Broadcast{{ID: "a", EndOffset: 400}}
	f.end = f.addRequest(history.End, 13, http.StatusNoContent)
	f.end.Precondition, f.end.PreconditionRead = 3, newInterval(12, 12.5)
	f.key = f.addRequest(history.GetKey, 0.1, http.StatusOK)
	f.key.Reply = history.Reply{Key: "one", Generation: 1}
	f.reset = f.addRequest(history.ResetKey, 16, http.StatusOK)
	f.reset.Precondition, f.reset.Reply = 1, history.Reply{Key: "two", Generation: 2}
}

func (f *fixture) addRequest(kind history.RequestKind, start float64, statusCode int) *history.Request {
	request := &history.Request{Kind: kind, Interval: newInterval(start, start+0.3), StatusCode: statusCode}
	f.stream.Requests = append(f.stream.Requests, request)
	return request
}
