package load

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

const (
	chunkInterval     = 50 * time.Millisecond
	chunksPerKeyframe = 20
	dialTimeout       = 1500 * time.Millisecond
	silenceTimeout    = 1500 * time.Millisecond
)

// session is an encoder. Unlike a real one, it moves without cause, keeps sending on superseded
// connections, delays Hellos, and tries again after a final refusal.
type session struct {
	*actor
	accessToken  string
	subprotocols []string
	standby      *standby
	attempts     sync.WaitGroup
	// dialCount makes every second connection of version 2 a QUIC one.
	dialCount atomic.Int64

	// mutex guards the fields below, which attempts share.
	mutex       sync.Mutex
	record      history.Session
	resumeToken string
	hasResumed  bool
	isInputOver bool
	// ackedOffset <= endOffset, once hasResumed.
	ackedOffset, endOffset int64
	// latestAttempt is the only one that may change resumeToken and ackedOffset.
	latestAttempt uint32
}

func (a *actor) publishOneSession(ctx context.Context) {
	for ctx.Err() == nil {
		a.runSession(ctx, a.Cluster.Token, 0, 24*time.Hour)
	}
}

func (a *actor) publishSessions(ctx context.Context) {
	for a.sleepUpTo(ctx, 2*time.Second) {
		a.runSession(ctx, a.Cluster.Token, 0, a.drawDuration(15*time.Second))
	}
}

func (a *actor) publishCompetingSessions(ctx context.Context) {
	for a.sleepUpTo(ctx, 15*time.Second) {
		a.runSession(ctx, a.Cluster.Token, 0, a.drawDuration(5*time.Second))
	}
}

func (a *actor) publishWithKeys(ctx context.Context) {
	for a.sleepUpTo(ctx, 2*time.Second) {
		request := a.sendRequest(ctx, &history.Request{Kind: history.GetKey}, http.MethodPost, "/key")
		if request.StatusCode == http.StatusOK {
			a.runSession(ctx, request.Reply.Key, request.Reply.Generation, a.drawDuration(20*time.Second))
		}
	}
}

// runSession produces input for duration or until ctx ends, and then ends the stream.
func (a *actor) runSession(ctx context.Context, accessToken string, keyGeneration int64, duration time.Duration) {
	s := &session{actor: a, accessToken: accessToken, subprotocols: []string{wire.Version2, wire.Version1}}
	s.record = history.Session{ContentSeed: a.random.Uint64() >> 16, KeyGeneration: keyGeneration}
	if a.drawChance(3) && !a.isLiveFirst {
		s.subprotocols = s.subprotocols[1:]
	}
	hasToken := s.requestResumeToken()
	if !hasToken {
		a.sleepUpTo(ctx, 200*time.Millisecond)
		return
	}
	inputContext, stopInput := context.WithTimeout(ctx, duration)
	sessionContext, stopSession := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishTimeout, stopSession) })()
	producer := a.fork()
	s.attempts.Go(func() { s.produceChunks(inputContext, producer) })
	s.runAttempts(sessionContext)
	stopInput()
	stopSession()
	s.closeStandby()
	s.attempts.Wait()
	history.Append(a.History, &a.stream.Sessions, &s.record)
}

func (s *session) dialNode(node *cluster.Node) (*wire.Connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	if s.subprotocols[0] == wire.Version2 && s.dialCount.Add(1)%2 == 0 {
		packets, address, config := s.Cluster.PrepareQUIC(node)
		return wire.DialQUIC(ctx, packets, address, config, wire.Fields{"stream": s.stream.Name, "token": s.accessToken}, s.History.Now)
	}
	address := node.URL + "/v1/streams/" + s.stream.Name + "/publish?token=" + url.QueryEscape(s.accessToken)
	return wire.Dial(ctx, s.Cluster.HTTPClient, address, s.subprotocols, s.History.Now)
}

// requestResumeToken leaves its connection as the standby, which the first attempt uses.
func (s *session) requestResumeToken() bool {
	node := s.pickNode()
	connection, err := s.dialNode(node)
	if err != nil {
		return false
	}
	defer time.AfterFunc(5*time.Second, connection.Close).Stop()
	connection.Send(wire.EncodeJSON(wire.Hello, wire.Fields{"optimistic": s.drawChance(2)}))
	for arrival := range connection.Arrivals {
		if arrival.Type == wire.Session {
			s.resumeToken, s.standby = arrival.ResumeToken, &standby{node: node, connection: connection}
			return true
		} else if arrival.Type == wire.Refuse {
			break
		}
	}
	connection.Close()
	return false
}

func (s *session) produceChunks(ctx context.Context, producer *actor) {
	ticker := time.NewTicker(chunkInterval)
	defer ticker.Stop()
	meanBytes := int64(s.bytesPerSecond) / int64(time.Second/chunkInterval)
	for isOver := false; !isOver; {
		<-ticker.C
		isOver = ctx.Err() != nil
		s.mutex.Lock()
		if s.hasResumed {
			chunk := history.SourceChunk{
				CreatedAt: s.History.Now(), Offset: s.endOffset, Length: 1 + producer.random.Int64N(2*meanBytes),
				IsKeyframe: len(s.record.Chunks)%chunksPerKeyframe == 0,
			}
			s.record.Chunks = append(s.record.Chunks, chunk)
			s.endOffset += chunk.Length
		}
		s.isInputOver = isOver
		s.mutex.Unlock()
	}
}

// runAttempts returns once the session is ended or finally refused, or ctx ends.
func (s *session) runAttempts(ctx context.Context) {
	for ctx.Err() == nil {
		var delayedHello *hello
		if s.latestAttempt > 0 && s.drawChance(5) {
			delayedHello = s.prepareHello()
		}
		current := s.startAttempt(ctx, s.prepareHello())
		if current == nil {
			s.sleepUpTo(ctx, 200*time.Millisecond)
			continue
		}
		if delayedHello != nil {
			s.sleepUpTo(ctx, time.Second)
			delayed := s.startAttempt(ctx, delayedHello)
			if delayed != nil {
				time.AfterFunc(3*time.Second, delayed.stop)
			}
		}
		isDone := s.superviseAttempt(current)
		if !isDone {
			var overlap time.Duration
			if s.drawChance(2) {
				overlap = s.drawDuration(25 * time.Second)
			}
			time.AfterFunc(overlap, current.stop)
			continue
		}
		if current.record.EndedAt != 0 {
			return
		}
		if current.record.RefusedAt != 0 && !current.record.Retryable {
			s.retryAfterFinalRefusal(ctx)
			return
		}
		s.sleepUpTo(ctx, 200*time.Millisecond)
	}
}

func (s *session) retryAfterFinalRefusal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	for range 2 {
		retry := s.startAttempt(ctx, s.prepareHello())
		if retry != nil {
			<-retry.done
		}
	}
}

// superviseAttempt returns true when the attempt is done, and false to move while it runs.
func (s *session) superviseAttempt(current *attempt) (isDone bool) {
	moveAt := s.History.Now() + 2500*time.Millisecond + s.drawDuration(8*time.Second)
	if s.drawChance(5) {
		moveAt = s.History.Now() + s.drawDuration(500*time.Millisecond)
	}
	for {
		select {
		case <-current.done:
			return true
		case <-time.After(chunkInterval):
		}
		isOwnerSilent := s.pollStandby(current.advice.Load())
		silence := s.History.Now() - history.Time(current.lastArrivalAt.Load())
		if current.shouldMove.Load() || silence > silenceTimeout || isOwnerSilent && silence > 220*time.Millisecond {
			return false
		}
		if s.History.Now() > moveAt {
			if s.drawChance(2) {
				s.closeStandby()
			}
			return false
		}
	}
}

// standby is an open connection without a Hello.
type standby struct {
	node          *cluster.Node
	connection    *wire.Connection
	nextWatchAt   history.Time
	isOwnerSilent bool
}

// pollStandby keeps a connection to the standby of advice, and returns its view of the owner.
func (s *session) pollStandby(advice *wire.Arrival) (isOwnerSilent bool) {
	if advice == nil {
		return false
	}
	if s.standby == nil {
		index := slices.IndexFunc(s.Cluster.Nodes, func(node *cluster.Node) bool { return node.URL == advice.Standby })
		if index < 0 || !s.drawChance(20) {
			return false
		}
		connection, err := s.dialNode(s.Cluster.Nodes[index])
		if err != nil {
			return false
		}
		s.standby = &standby{node: s.Cluster.Nodes[index], connection: connection}
	}
	if now := s.History.Now(); now > s.standby.nextWatchAt {
		s.standby.nextWatchAt = now + 4*time.Second
		s.standby.connection.Send(wire.EncodeJSON(wire.Watch, wire.Fields{"node": advice.Node, "sequence": 1}))
	}
	select {
	case arrival, isOpen := <-s.standby.connection.Arrivals:
		if !isOpen || arrival.Type == wire.Refuse {
			s.closeStandby()
			return false
		}
		if arrival.Type == wire.Notice {
			s.standby.isOwnerSilent = arrival.Owner == "silent"
		}
	default:
	}
	return s.standby.isOwnerSilent
}

func (s *session) closeStandby() {
	if s.standby != nil {
		s.standby.connection.Close()
		s.standby = nil
	}
}
