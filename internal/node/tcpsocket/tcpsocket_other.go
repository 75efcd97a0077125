//go:build !linux

package tcpsocket

import (
	"errors"
	"syscall"
	"time"
)

// SelectBBR always fails.
func SelectBBR(syscall.RawConn) error { return errors.ErrUnsupported }

func raiseReceiveBuffer(syscall.RawConn, int) error { return errors.ErrUnsupported }

// SetUserTimeout always fails.
func SetUserTimeout(syscall.RawConn, time.Duration) error { return errors.ErrUnsupported }

// ShortenRetransmissionTimeout always fails.
func ShortenRetransmissionTimeout(syscall.RawConn, time.Duration) error { return errors.ErrUnsupported }

// LimitUnsentBytes always fails.
func LimitUnsentBytes(syscall.RawConn, int) error { return errors.ErrUnsupported }

// GetSendState always fails.
func GetSendState(syscall.RawConn, bool) (SendState, error) {
	return SendState{}, errors.ErrUnsupported
}
