//go:build !linux

package tcpsocket

import (
	"errors"
	"syscall"
)

// SelectBBR always fails.
func SelectBBR(syscall.RawConn) error { return errors.ErrUnsupported }
