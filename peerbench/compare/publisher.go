package main

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// probeInterval bounds how long a publisher takes to notice a new leader.
const probeInterval = 50 * time.Millisecond

// publisher sends one stream's chunks to JetStream on schedule, without waiting for acks. After a
// lost connection it resends from the first unacked chunk; Nats-Msg-Id removes the duplicates.
type publisher struct {
	stream        string
	home          int
	addresses     [siteCount]string
	payload       []byte
	chunkInterval time.Duration

	startTime  time.Time
	ackedCount int
	// ackSamples has one latency per chunk, and resumeSamples one per lost connection. An
	// unfinished sample is missingMilliseconds.
	ackSamples, resumeSamples []float64
	// resumeStartTime is zero unless the last resume sample is unfinished.
	resumeStartTime time.Time
}

// publishChunks returns once every chunk scheduled before endTime is acked, or ctx ends.
func (p *publisher) publishChunks(ctx context.Context, startTime, endTime time.Time) {
	p.startTime = startTime
	p.ackSamples = slices.Repeat([]float64{missingMilliseconds}, int(endTime.Sub(startTime)/p.chunkInterval))
	sites := []int{0, 1, 2}
	slices.SortFunc(sites, func(a, b int) int { return roundTripMilliseconds[p.home][a] - roundTripMilliseconds[p.home][b] })
	for attempt := 0; !p.isFinished(ctx); attempt++ {
		if attempt >= siteCount {
			time.Sleep(probeInterval)
		}
		p.runConnection(ctx, p.addresses[sites[attempt%siteCount]])
		if !p.isFinished(ctx) && p.resumeStartTime.IsZero() {
			p.resumeStartTime = time.Now()
			p.resumeSamples = append(p.resumeSamples, missingMilliseconds)
		}
	}
}

func (p *publisher) isFinished(ctx context.Context) bool {
	return p.ackedCount == len(p.ackSamples) || ctx.Err() != nil
}

func (p *publisher) getScheduledTime(chunkIndex int) time.Time {
	return p.startTime.Add(time.Duration(chunkIndex) * p.chunkInterval)
}

// runConnection returns when the publisher has finished or the connection has failed.
func (p *publisher) runConnection(ctx context.Context, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := nats.Connect(address, nats.NoReconnect(), nats.ClosedHandler(func(*nats.Conn) { cancel() }))
	if err != nil {
		return
	}
	defer connection.Close()
	// The capacity covers a reply to every chunk, so a burst of sends cannot overflow it.
	replies := make(chan *nats.Msg, len(p.ackSamples)+int(drainTimeout/probeInterval))
	replyPrefix := nats.NewInbox() + "."
	_, subscribeErr := connection.ChanSubscribe(replyPrefix+"*", replies)
	if subscribeErr != nil {
		return
	}
	sendChunk := func(chunkIndex int) error {
		id := strconv.Itoa(chunkIndex)
		return connection.PublishMsg(&nats.Msg{Subject: p.stream, Reply: replyPrefix + id, Header: nats.Header{jetstream.MsgIDHeader: {id}}, Data: p.payload})
	}

	nextIndex, nextProbeTime := slices.Index(p.ackSamples, missingMilliseconds), time.Now()
	for err == nil && !p.isFinished(ctx) {
		// A stream without a leader drops messages, so one chunk is repeated until it is acked.
		var probeTimer, sendTimer <-chan time.Time
		if !p.resumeStartTime.IsZero() {
			probeTimer = time.After(time.Until(nextProbeTime))
		} else if nextIndex < len(p.ackSamples) {
			sendTimer = time.After(time.Until(p.getScheduledTime(nextIndex)))
		}
		select {
		case <-probeTimer:
			err = sendChunk(nextIndex)
			nextProbeTime = time.Now().Add(probeInterval)
		case <-sendTimer:
			err = sendChunk(nextIndex)
			nextIndex++
		case reply := <-replies:
			p.handleReply(strings.TrimPrefix(reply.Subject, replyPrefix), reply.Data)
		case <-ctx.Done():
		}
	}
}

// handleReply ignores everything but the first ack of a chunk.
func (p *publisher) handleReply(messageID string, body []byte) {
	var ack struct {
		Error *jetstream.APIError `json:"error"`
	}
	chunkIndex, err := strconv.Atoi(messageID)
	if err != nil || json.Unmarshal(body, &ack) != nil || ack.Error != nil || p.ackSamples[chunkIndex] != missingMilliseconds {
		return
	}
	p.ackedCount++
	p.ackSamples[chunkIndex] = time.Since(p.getScheduledTime(chunkIndex)).Seconds() * 1000
	if !p.resumeStartTime.IsZero() {
		p.resumeSamples[len(p.resumeSamples)-1] = time.Since(p.resumeStartTime).Seconds() * 1000
		p.resumeStartTime = time.Time{}
	}
}
