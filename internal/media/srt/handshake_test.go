package srt

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The relay changes the version in the handshake of the installed libsrt, whose flags are those of 1.4.1.
func TestLibsrtWithTheVersionOfGosrtLosesNothingInAnOutage(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	const outageStartPacket, outageDuration = 100, 3 * time.Second
	// extensionHeader has the type and length of HSREQ, and the first bytes of version 1.x.
	extensionHeader := []byte{0, 1, 0, 3, 0, 1}
	address, recorder := startListener(t, "")
	var outageEnd time.Time
	dataCount, isVersionChanged := 0, make(chan struct{}, 1)
	relay := startRelay(t, address, func(datagram []byte) (time.Duration, bool) {
		if index := bytes.Index(datagram, extensionHeader); bytes.HasPrefix(datagram, []byte{0x80, 0}) && index >= 0 {
			copy(datagram[index+len(extensionHeader):], []byte{4, 1})
			select {
			case isVersionChanged <- struct{}{}:
			default:
			}
		}
		if len(datagram) > testPayloadBytes {
			dataCount++
		}
		if dataCount == outageStartPacket && outageEnd.IsZero() {
			outageEnd = time.Now().Add(outageDuration)
		}
		return 0, time.Now().Before(outageEnd)
	})
	requireLibsrtDelivery(t, relay, recorder, "", mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 500, 25)), 10*time.Millisecond)
	require.Len(t, isVersionChanged, 1)
}
