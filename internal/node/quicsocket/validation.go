package quicsocket

import (
	"net"
	"time"

	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
	"golang.org/x/time/rate"
)

const (
	// unvalidatedHandshakesPerSecond take about 1% of a core. Further clients first get a Retry, which
	// costs them a round trip.
	unvalidatedHandshakesPerSecond = 20
	// maxQueuedRetries is the capacity of quic-go's queue of Retry packets, which drops any further one.
	maxQueuedRetries = 8
	// retrySlotTimeout reclaims the slot of a Retry that quic-go has failed to encode.
	retrySlotTimeout = time.Second
)

// addressValidator decides which clients get a Retry. It blocks quic-go's handling of Initial packets,
// which have a queue of 1,024, while the queue of Retry packets is full. A burst of clients would
// otherwise lose most of them, and repeat its Initial packets as a burst, with exponential backoff.
type addressValidator struct {
	unvalidated *rate.Limiter
	retrySlots  chan struct{}
}

func newAddressValidator() *addressValidator {
	return &addressValidator{rate.NewLimiter(unvalidatedHandshakesPerSecond, unvalidatedHandshakesPerSecond), make(chan struct{}, maxQueuedRetries)}
}

func (v *addressValidator) requiresRetry(net.Addr) bool {
	isAllowed := v.unvalidated.Allow()
	if isAllowed {
		return false
	}
	select {
	case v.retrySlots <- struct{}{}:
	case <-time.After(retrySlotTimeout):
	}
	return true
}

// RecordEvent implements qlogwriter.Recorder, for the packets that belong to no connection.
func (v *addressValidator) RecordEvent(event qlogwriter.Event) {
	if sent, isSent := event.(qlog.PacketSent); isSent && sent.Header.PacketType == qlog.PacketTypeRetry {
		select {
		case <-v.retrySlots:
		default:
		}
	}
}

// Close implements qlogwriter.Recorder.
func (*addressValidator) Close() error { return nil }
