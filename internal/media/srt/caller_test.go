package srt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// slowHandler opens a sink after takeoverDuration.
type slowHandler struct {
	*mediatest.Recorder
	takeoverDuration time.Duration
}

func (h slowHandler) OpenSink(ctx context.Context, _ media.Request) (media.Sink, error) {
	select {
	case <-time.After(h.takeoverDuration):
		return h, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func TestCallerWithASingleHandshakeIsAcceptedAfterASlowTakeover(t *testing.T) {
	t.Parallel()
	listener, err := Listen("127.0.0.1:0", "")
	require.NoError(t, err)
	handler := slowHandler{&mediatest.Recorder{Closed: make(chan error, 1)}, 2 * handshakeSilenceTimeout}
	mediatest.ServeListener(t, listener, handler)
	config, startTime := gosrt.DefaultConfig(), time.Now()
	config.ConnectionTimeout = time.Minute
	conn, err := gosrt.Dial("srt", listener.Addr().String(), config)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), handler.takeoverDuration, "the caller was accepted before its sink was open")
	require.NoError(t, conn.Close())
	require.NoError(t, <-handler.Closed)
}

func TestTakeoverIsCanceledOnlyIfTheCallerStoppedWaiting(t *testing.T) {
	for name, test := range map[string]struct {
		repeatCount   int
		laterStreamID string
		expected      error
	}{
		"single handshake":             {0, "other", nil},
		"duplicated handshake":         {1, "other", nil},
		"repeats until it is accepted": {40, "news", nil},
		"stops repeating":              {12, "other", errHandshakeAbandoned},
		"single handshake and a retry": {0, "news", errHandshakeAbandoned},
	} {
		synctest.Test(t, func(t *testing.T) {
			var attempts attemptTable
			startAttempt := func(streamID string) (*connection, <-chan error) {
				c, result := newConnection(handshake{request: packet.CIFHandshake{StreamId: streamID}}, ""), make(chan error, 1)
				ctx, disconnect := context.WithCancelCause(t.Context())
				go func() {
					_, err := attempts.openSink(ctx, c, slowHandler{takeoverDuration: 10 * time.Second}, media.Request{Disconnect: disconnect})
					result <- err
				}()
				synctest.Wait()
				return c, result
			}
			first, firstResult := startAttempt("news")
			_, laterResult := startAttempt(test.laterStreamID)
			for range test.repeatCount {
				time.Sleep(250 * time.Millisecond)
				first.inbox <- datagram{}
			}
			require.Equal(t, test.expected, <-firstResult, name)
			require.NoError(t, <-laterResult, name)
		})
	}
}

func TestPayloadsNeedNotHoldWholePackets(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 30, 25))
	for _, payloadBytes := range []int{187, 1000, 1456} {
		address, recorder := startListener(t, "")
		requireLibsrtDelivery(t, address, recorder, fmt.Sprint("pkt_size=", payloadBytes), input, 0)
	}
}

func TestMessageNumberZeroIsDataUnlessTheCallerUsesErrorCorrection(t *testing.T) {
	for hasFilter, expectedCount := range map[bool]int{false: 1, true: 0} {
		data := packet.NewPacket(nil)
		data.Header().MessageNumber = 0
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, HasFilter: hasFilter, InitialPacketSequenceNumber: getSequence(data)}
		c := newConnection(handshake{caller: caller{conn: &net.UDPConn{}}, request: request}, "")
		deliveries := c.acceptCaller()
		c.inbox <- datagram{data, time.Now()}
		require.NoError(t, c.handleTick(t.Context(), time.Now()))
		require.Len(t, deliveries, expectedCount)
	}
}

func TestDataThatTheShutdownPacketOvertakesIsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, shutdown := packet.NewPacket(nil), packet.NewPacket(nil)
		shutdown.Header().IsControlPacket, shutdown.Header().ControlType = true, packet.CTRLTYPE_SHUTDOWN
		request := packet.CIFHandshake{SRTHS: &packet.CIFHandshakeExtension{}, InitialPacketSequenceNumber: getSequence(data)}
		c := newConnection(handshake{caller: caller{conn: &net.UDPConn{}}, request: request}, "")
		deliveries := c.acceptCaller()
		time.AfterFunc(tickInterval-time.Millisecond, func() { c.inbox <- datagram{shutdown, time.Now()} })
		time.AfterFunc(tickInterval+time.Millisecond, func() { c.inbox <- datagram{data, time.Now()} })
		require.NoError(t, c.receivePackets(t.Context()))
		require.Len(t, deliveries, 1)
	})
}

func TestFileModeIsRefusedWithAnErrorThatNamesIt(t *testing.T) {
	t.Parallel()
	address, recorder := startListener(t, "")
	arguments := strings.Fields("-nostdin -f lavfi -i sine -t 1 -f mpegts srt://" + address.String() + "?transtype=file&connect_timeout=30000")
	require.Error(t, exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), arguments...).Run())
	require.ErrorContains(t, <-recorder.Closed, "SRT file mode is not supported")
}

// refusingHandler admits no key derivation.
type refusingHandler struct{ *mediatest.Recorder }

var errNotAdmitted = errors.New("the key derivation is not admitted")

func (refusingHandler) AdmitKeyDerivation(context.Context, media.Request) (func(), error) {
	return nil, errNotAdmitted
}

func TestHandlerAdmitsACallerBeforeItsPassphraseIsChecked(t *testing.T) {
	t.Parallel()
	listener, err := Listen("127.0.0.1:0", "the right passphrase")
	require.NoError(t, err)
	handler := refusingHandler{&mediatest.Recorder{Closed: make(chan error, 1)}}
	mediatest.ServeListener(t, listener, handler)
	config := gosrt.DefaultConfig()
	config.Passphrase, config.ConnectionTimeout = "a wrong passphrase", time.Minute
	_, err = gosrt.Dial("srt", listener.Addr().String(), config)
	require.Error(t, err)
	require.ErrorIs(t, <-handler.Closed, errNotAdmitted)
}
