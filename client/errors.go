package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/client/internal/spool"
	"github.com/covey-live/baton/protocol"
)

// ErrClosed is returned by a Publisher or Reader after Close, and by a write after End.
var ErrClosed = errors.New("the client is closed")

// ErrUnackedBytes is returned by Publisher.Close if unacked bytes remain that no session will resume.
var ErrUnackedBytes = errors.New("not every byte was acked")

// ErrSpoolDamaged means that a file of a spool directory is corrupt, truncated or missing. A
// Publisher stops with it once every chunk before the damage is acked, unless the cluster has the damaged chunks.
var ErrSpoolDamaged = spool.ErrDamaged

func isError[T error](err error) bool {
	_, found := errors.AsType[T](err)
	return found
}

// findNodeError returns nil if err is a failure of the network.
func findNodeError(err error) *protocol.Error {
	reported, _ := errors.AsType[*protocol.Error](err)
	return reported
}

func isTokenCode(code protocol.Code) bool {
	return code == protocol.CodeTokenExpired || code == protocol.CodeTokenRevoked || code == protocol.CodeInvalidToken || code == protocol.CodeForbidden
}

// addErrorCode gives a failure of the network a code, before it is shown to the caller.
func addErrorCode(err error) error {
	switch {
	case findNodeError(err) != nil:
		return err
	case isError[dial.SilenceError](err):
		return protocol.Errorf(protocol.CodeTimeout, "%w", err)
	default:
		return protocol.Errorf(protocol.CodeUnavailable, "%w", err)
	}
}

// newNoProgressError has the code of lastError, which may be nil.
func newNoProgressError(timeout time.Duration, lastError error) error {
	if lastError == nil {
		return protocol.Errorf(protocol.CodeTimeout, "no progress for %v", timeout)
	}
	return fmt.Errorf("no progress for %v: %w", timeout, lastError)
}

// isSessionRefused reports whether err means that the session can never resume.
func isSessionRefused(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.CodeSessionReplaced || code == protocol.CodeStreamEnded
}
