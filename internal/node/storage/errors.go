package storage

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/covey-live/baton/internal/core/env"
)

// ioErrnos say that stored data is unreadable, which may pass or be permanent.
var ioErrnos = append([]syscall.Errno{
	syscall.EIO,
	syscall.EBADMSG, // a filesystem checksum
	syscall.EILSEQ,  // a block integrity check
	syscall.ENODATA, // a medium error
	syscall.ESTALE,  // a directory entry without its inode
}, platformDamageErrnos...)

func hasErrno(err error, errnos ...syscall.Errno) bool {
	return slices.ContainsFunc(errnos, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

func isIOError(err error) bool { return err != nil && hasErrno(err, ioErrnos...) }

func isOutOfSpace(err error) bool { return hasErrno(err, syscall.ENOSPC, syscall.EDQUOT) }

// isOutOfResources reports a lack of file descriptors or kernel memory, which passes.
func isOutOfResources(err error) bool {
	return hasErrno(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN)
}

// isEnvironmentError reports whether a read failed for a reason that says nothing about the stored
// data, such as permissions or a resource limit.
func isEnvironmentError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !isIOError(err) && !hasErrno(err, syscall.ENOENT, syscall.EISDIR)
}

// markRefusal wraps env.ErrQueueFull around err if the request may succeed later.
func markRefusal(err error) error {
	if isOutOfResources(err) && !errors.Is(err, env.ErrQueueFull) {
		return fmt.Errorf("%w: %w", env.ErrQueueFull, err)
	}
	return err
}

func newRefusal(limitName string, limit int) error {
	return fmt.Errorf("%w: %s=%d", env.ErrQueueFull, limitName, limit)
}

// classifyError converts the error of an operation that creates, extends or removes a file. Lack
// of space or of resources loses no data, so it is not fatal.
func (d *disk) classifyError(err error) error {
	switch {
	case err == nil || errors.Is(err, env.ErrDiskFailed) || errors.Is(err, env.ErrDiskFull):
		return err
	case isOutOfSpace(err):
		d.isFull.Store(true)
		return fmt.Errorf("%w: %w", env.ErrDiskFull, err)
	case isOutOfResources(err):
		return markRefusal(err)
	}
	return d.failOnError(err)
}
