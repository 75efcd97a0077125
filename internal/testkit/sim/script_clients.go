package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

func (s *scriptStep) connectEncoder() string {
	name := s.takeOption("encoder", "")
	if s.encoders[name] == nil {
		s.encoders[name] = &encoder{cluster: s.Cluster, stream: s.stream}
	}
	s.encoders[name].keyGeneration = s.takeKeyGeneration()
	options := connectionOptions{sendsEarlyData: must(strconv.ParseBool(s.takeOption("early", "false")))}
	options.isOptimistic = must(strconv.ParseBool(s.takeOption("optimistic", "false")))
	options.editHello = helloEdits[s.takeOption("kind", "")]
	if must(strconv.ParseBool(s.takeOption("stall-after-hello", "false"))) {
		options.onHello = func(c *connection) { c.isStalled = true }
	}
	opened := s.encoders[name].connect(s.getFirstNode(), options)
	s.connections[s.takeOption("as", s.arguments[0])] = opened
	return s.awaitReply(opened)
}

func (s *scriptStep) appendChunk() string {
	c := s.getConnection()
	c.encoder.produceChunk(must(strconv.Atoi(s.takeOption("bytes", "100"))))
	if must(strconv.ParseBool(s.takeOption("skip", "false"))) {
		c.sent, c.hasGap = c.encoder.produced, true
		return resultOK
	}
	c.flush()
	return s.awaitReply(c)
}

func (s *scriptStep) finishSession() string {
	c := s.getConnection()
	c.encoder.isEndRequested = true
	c.flush()
	return s.awaitReply(c)
}

func (s *scriptStep) awaitConnection() string { return s.awaitReply(s.getConnection()) }

func (s *scriptStep) getConnection() *connection {
	c, found := s.connections[s.arguments[0]]
	if !found {
		failScript("unknown connection %q", s.arguments[0])
	}
	return c
}

// awaitReply waits until the node has answered everything that was sent on c.
func (s *scriptStep) awaitReply(c *connection) string {
	isAnswered := s.RunUntil(s.deadline-s.Now(), func() bool {
		return c.err != nil || c.isEnded || c.isResumed && c.acked == c.sent && !c.hasSentEnd
	})
	switch {
	case !isAnswered:
		return resultPending
	case c.err != nil:
		return formatResult("", c.err)
	case c.isEnded:
		return "ended" + s.describeNewPreemptions()
	case c.acked > c.resumeOffset:
		return fmt.Sprintf("acked=%d%s", c.acked, s.describeNewPreemptions())
	default:
		return fmt.Sprintf("resumed=%d%s", c.resumeOffset, s.describeNewPreemptions())
	}
}

func (s *scriptStep) readAllChunks() string {
	return s.awaitResult(func(done func(string)) {
		s.readStream(s.getFirstNode(), s.stream, func(snapshot read.Snapshot, err error) {
			done(formatResult(fmt.Sprintf("[%d, %d)", snapshot.Record.StartOffset, snapshot.CommittedOffset), err))
		})
	})
}

// followStream reads as a live reader does, until it gets a chunk or an error that is final.
func (s *scriptStep) followStream() string {
	node, from := s.getFirstNode(), s.takeOffset()
	var poll func(done func(string))
	poll = func(done func(string)) {
		s.readChunks(node, s.stream, from, read.NoEnd, func(chunks []protocol.Chunk, err error) {
			switch {
			case len(chunks) > 0:
				done(fmt.Sprintf("[%d, %d)", from, chunks[len(chunks)-1].End()))
			case errors.Is(err, io.EOF):
				done("ended")
			case err != nil && !protocol.GetCode(err).IsRetryable():
				done(formatResult("", err))
			case s.Now() < s.deadline:
				poll(done)
			}
		})
	}
	return s.awaitResult(poll)
}

func (s *scriptStep) takeEpoch() protocol.Epoch {
	if s.options["epoch"] == "read" {
		s.options["epoch"] = fmt.Sprint(cmp.Or(s.conditionEpoch, ingest.ZeroEpoch))
	}
	return protocol.Epoch(must(strconv.ParseUint(s.takeOption("epoch", "0"), 10, 64)))
}

// requestEpoch keeps its result for the option epoch=read.
func (s *scriptStep) requestEpoch() string {
	return s.awaitError(func(done func(error)) {
		s.runOnEngine(s.getFirstNode(), func(e *engine.Engine) {
			e.ReadConditionEpoch(s.stream.Name, func(epoch protocol.Epoch, err error) {
				s.conditionEpoch = epoch
				done(err)
			})
		})
	})
}

func (s *scriptStep) requestEnd() string {
	return s.awaitError(func(done func(error)) { s.endStream(s.getFirstNode(), s.stream, s.takeEpoch(), done) })
}

func (s *scriptStep) requestDelete() string {
	return s.awaitError(func(done func(error)) { s.deleteStream(s.getFirstNode(), s.stream, s.takeEpoch(), done) })
}

func (s *scriptStep) requestTrim() string {
	return s.awaitError(func(done func(error)) { s.trimStream(s.getFirstNode(), s.stream, s.takeOffset(), done) })
}
