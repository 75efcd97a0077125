package publish

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

var (
	newHello      = ingest.Hello{Attempt: 1}
	resumingHello = ingest.Hello{Attempt: 2, State: ingest.ResumeState{Attempt: 1, AdmittedAt: 1, BytesPerSecond: 4000}}
)

// fakeOwner commits only when a test calls ackWritten.
type fakeOwner struct {
	connection     *Connection
	written        protocol.Offset
	isDisconnected bool
}

func (o *fakeOwner) Write(chunk protocol.Chunk) { o.written += protocol.Offset(chunk.Length) }
func (o *fakeOwner) End()                       { (*encoder)(o.connection).Close(nil) }
func (*fakeOwner) ApplyReport(*protocol.Report) {}
func (*fakeOwner) RecordInput()                 {}
func (o *fakeOwner) DisconnectWithCause(error)  { o.isDisconnected = true }

func (o *fakeOwner) ackWritten() {
	o.connection.service.loop.Run(func() { (*encoder)(o.connection).Ack(o.written) })
	synctest.Wait()
}

// writeUntilBlocked keeps writing until the connection closes.
func (o *fakeOwner) writeUntilBlocked(length uint32) {
	go func() {
		header := protocol.ChunkHeader{Length: length}
		for o.connection.Write(protocol.Chunk{ChunkHeader: header}) == nil {
			header.Offset = header.End()
		}
	}()
	synctest.Wait()
}

func runWithService(t *testing.T, test func(*testing.T, *Service)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := New(Config{Loop: host.NewLoop()})
		defer service.Close()
		service.connectOwner = func(hello ingest.Hello, target ingest.LiveEncoder) streamOwner {
			service.loop.Post(func() { target.Resume(hello.State, 0) })
			return &fakeOwner{connection: (*Connection)(target.(*encoder))}
		}
		test(t, service)
	})
}

func startStream(t *testing.T, service *Service, hello ingest.Hello, observe func(Status)) *fakeOwner {
	connection := service.Open(observe)
	require.NoError(t, connection.Start(hello))
	_, err := connection.WaitForResume()
	require.NoError(t, err)
	synctest.Wait()
	return connection.owner.(*fakeOwner)
}

func requireRefusal(t *testing.T, service *Service, hello ingest.Hello, expected protocol.Code) {
	connection := service.Open(nil)
	defer connection.Close(nil)
	require.Equal(t, expected, protocol.GetCode(connection.Start(hello)))
}

func TestBacklogAdvancesOneWindowPerCommit(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		owner := startStream(t, service, newHello, nil)
		owner.writeUntilBlocked(128 << 10)
		require.EqualValues(t, maxWindowBytes, owner.written)
		owner.ackWritten()
		require.EqualValues(t, 2*maxWindowBytes, owner.written)
		owner.connection.Close(nil)
		require.True(t, owner.isDisconnected)
		require.ErrorIs(t, owner.connection.Wait(), ErrDisconnected)
		require.Zero(t, service.unackedBytes)
	})
}

func TestTinyChunksAreChargedForTheirOverhead(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		owner := startStream(t, service, newHello, nil)
		owner.writeUntilBlocked(1)
		require.LessOrEqual(t, int(owner.written), maxWindowBytes/chunkOverheadBytes)
	})
}

func TestFullNodeLimitsEveryStreamToOneChunk(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		const streamCount, length = 1100, 64 << 10
		var last *fakeOwner
		for range streamCount {
			last = startStream(t, service, resumingHello, nil)
			last.writeUntilBlocked(length)
		}
		require.EqualValues(t, length, last.written)
		require.Less(t, service.unackedBytes, maxNodeBytes+streamCount*length)
		requireRefusal(t, service, newHello, protocol.CodeOverloaded)
	})
}

// A node without quorum must reach the ingest layer, whose refusal names that cause.
func TestStalledCommitsAreNotReportedAsOverload(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		for range 10 {
			startStream(t, service, newHello, nil).writeUntilBlocked(1 << 20)
			time.Sleep(500 * time.Millisecond)
		}
		require.Len(t, service.connections, 10)
	})
}

func TestBlockedObserverDelaysNoOtherHeartbeat(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		startStream(t, service, newHello, func(Status) { <-unblocked })
		var callCount atomic.Int32
		startStream(t, service, newHello, func(Status) { callCount.Add(1) })
		time.Sleep(10*protocol.NodeHeartbeatInterval + tickInterval)
		synctest.Wait()
		require.EqualValues(t, 1+10, callCount.Load())
	})
}

func TestDrainWaitsForEncodersAndClosesTheRest(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		var status Status
		moving := startStream(t, service, newHello, func(latest Status) { status = latest })
		remaining := startStream(t, service, newHello, func(Status) {})
		unobserved := startStream(t, service, newHello, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go service.Drain(ctx)
		causes := make(chan error)
		service.AfterDrain(func(cause error) { causes <- cause })
		require.ErrorIs(t, <-causes, errDraining)
		requireRefusal(t, service, newHello, protocol.CodeDraining)
		require.ErrorIs(t, service.Open(func(Status) {}).Start(resumingHello), errDraining)
		startStream(t, service, resumingHello, nil)

		require.NoError(t, moving.connection.Write(protocol.NewChunk(0, []byte("abc"))))
		moving.ackWritten()
		require.Equal(t, Status{StateVersion: 1, IsResumed: true, Committed: 3, IsDraining: true}, status)
		moving.connection.Close(nil)
		require.NoError(t, ctx.Err())

		require.ErrorIs(t, remaining.connection.Wait(), errDraining)
		require.Error(t, ctx.Err())
		require.NoError(t, unobserved.connection.CheckOpen())

		service.CancelDrain()
		startStream(t, service, newHello, nil)
		service.Close()
		require.ErrorIs(t, unobserved.connection.Wait(), errDraining)
		requireRefusal(t, service, resumingHello, protocol.CodeDraining)
	})
}

// The frames behind any of these would stay unread, and their encoder would dial further connections.
func TestOnlyChunksWaitForABusyLoop(t *testing.T) {
	runWithService(t, func(t *testing.T, service *Service) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		go service.loop.Run(func() { <-unblocked })
		synctest.Wait()
		connection := service.Open(func(Status) {})
		require.NoError(t, connection.Watch(protocol.Watch{Node: "a/1"}))
		connection.StopWatching()
		require.NoError(t, connection.Start(resumingHello))
		connection.RequestAdvice()
		for range 1000 {
			connection.ApplyReport(&protocol.Report{})
			connection.RecordHeartbeat()
		}
		connection.Close(nil)
	})
}
