package read

import (
	"errors"

	"github.com/covey-live/baton/internal/core/env"
)

// fetchFailure is the reason why a node returns no chunk. Its values are part of the wire format.
type fetchFailure uint8

const (
	failureUnspecified fetchFailure = iota
	failureNotStored
	failureCorrupt
	failureOverloaded
	// failureReadAheadRefused says that the sender is saturated, or that the range starts inside a large
	// chunk, which the fetch of the previous range brings.
	failureReadAheadRefused
)

func classifyFailure(err error) fetchFailure {
	switch failure, isFailure := errors.AsType[fetchFailure](err); {
	case isFailure:
		return failure
	case errors.Is(err, env.ErrNotStored):
		return failureNotStored
	case errors.Is(err, env.ErrCorrupt):
		return failureCorrupt
	case errors.Is(err, env.ErrQueueFull):
		return failureOverloaded
	default:
		return failureUnspecified
	}
}

func (f fetchFailure) Error() string {
	switch f {
	case failureNotStored:
		return env.ErrNotStored.Error()
	case failureCorrupt:
		return env.ErrCorrupt.Error()
	case failureOverloaded:
		return "too many reads are queued"
	case failureReadAheadRefused:
		return "the read-ahead was refused"
	default:
		return "the reply has no chunk"
	}
}
