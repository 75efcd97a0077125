package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/protocol"
)

// FirstIdleSeed starts the range, up to twice its value, of the seeds whose publishers are often without input.
const FirstIdleSeed = 1 << 50

// helloEdits has the kinds of encoder whose silence a node detects. Neither sends a byte but its chunks.
var helloEdits = map[string]func(*ingest.Hello){
	"direct":    func(hello *ingest.Hello) { hello.Attributes.ReconnectWindow = 2 * time.Minute },
	"websocket": func(hello *ingest.Hello) { hello.CountReads = func() uint64 { return 0 } },
}

// answerInputProbe models a direct session, whose node has received all that e has produced.
func (e *encoder) answerInputProbe(probe *directinput.Probe) directinput.Reply {
	reply := directinput.Reply{HasSession: true, Received: e.produced, Committed: e.acked, InputWait: e.cluster.Now()}
	reply.IsComplete = probe.DisconnectReason != "" && e.acked == e.produced
	return reply
}

func (e *encoder) isIdle() bool { return e.isInputStopped && e.acked == e.produced }

// stopInput reports an idle encoder, if every chunk is acked.
func (c *connection) stopInput() {
	c.encoder.isInputStopped = true
	if c.isResumed && c.encoder.isIdle() {
		report := &protocol.Report{IsIdle: true, AckedOffset: c.encoder.acked}
		c.sendFrame(func() { c.server.owner.ApplyReport(report) })
	}
}

// isInputPaused holds in every other second of the fault phase.
func (p *publisher) isInputPaused() bool {
	s := p.simulation
	return s.config.Seed/FirstIdleSeed == 1 && s.Now() < s.scenario.faultPhaseDuration && s.Now()/time.Second%2 == 1
}
