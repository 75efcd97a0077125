package direct

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// startReplacedEncoder returns an encoder that is an hour behind real time, and has the first key of its stream.
func (c *simulatedCluster) startReplacedEncoder() *testEncoder {
	e := c.startEncoder()
	s := e.Sink.(*session)
	s.hello.Attributes.KeyGeneration = c.runKeyRequest(func(service *ingest.Service, done func(uint64, error)) { service.IssueKey("news", done) })
	s.progress.backlog = time.Hour
	c.loop.Run(func() { c.config.Monitor.RemoveSession(s.hello.State.Session) }) // The takeover does not wait.
	c.replaceEncoder()
	require.Eventually(c.t, func() bool {
		e.sendChunks(c.t, 1)
		return s.isFenced
	}, time.Minute, time.Second)
	time.Sleep(time.Minute)
	require.NoError(c.t, e.ctx.Err())
	return e
}

func (c *simulatedCluster) runKeyRequest(start func(*ingest.Service, func(uint64, error))) uint64 {
	generation, err := host.Await(c.t.Context(), c.loop, func(done func(uint64, error)) { start(c.engines[c.world.Nodes[1]].Ingest, done) })
	require.NoError(c.t, err)
	return generation
}

func TestReplacedEncoderStopsAtAKeyResetOrADeletion(t *testing.T) {
	for name, request := range map[string]func(*ingest.Service, uint64, func(uint64, error)){
		"key reset": func(service *ingest.Service, generation uint64, done func(uint64, error)) {
			service.ResetKey("news", generation, done)
		},
		"deletion": func(service *ingest.Service, _ uint64, done func(uint64, error)) {
			service.DeleteStream("news", 0, func(err error) { done(0, err) })
		},
	} {
		for _, isSending := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := startSimulatedCluster(t)
				e := c.startReplacedEncoder()
				s, isLimited := e.Sink.(*session), make(chan struct{}, 2)
				s.request.LimitInput = func() { isLimited <- struct{}{} }
				c.runKeyRequest(func(service *ingest.Service, done func(uint64, error)) {
					request(service, s.hello.Attributes.KeyGeneration, done)
				})
				if isSending {
					e.sendChunks(t, maxUncheckedBytes/testChunkBytes)
				} else {
					time.Sleep(2 * revocationCheckInterval)
				}
				require.Equal(t, protocol.CodeTokenRevoked, protocol.GetCode(context.Cause(e.ctx)), name)
				require.NotEmpty(t, isLimited, name)
				require.Error(t, e.Close(nil))
				require.Eventually(t, func() bool { return c.countSessions() == 0 }, time.Minute, time.Second)
			})
		}
	}
}

func TestReplacedEncoderStopsIfItsNodeCannotCheckItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSimulatedCluster(t)
		e := c.startReplacedEncoder()
		c.isolateOwner()
		time.Sleep(resumeTimeout + 2*revocationCheckInterval)
		require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(context.Cause(e.ctx)))
		require.Error(t, e.Close(nil))
		c.reconnectOwner(0)
		c.requireKeptInput(e, 3)
	})
}
