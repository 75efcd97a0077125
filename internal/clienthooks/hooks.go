// Package clienthooks gives the benchmark and the command options that are no part of the client package's API.
package clienthooks

import "github.com/covey-live/baton/protocol"

// Hooks are optional, and have the restrictions of the callbacks of client.PublisherOptions.
type Hooks struct {
	// OnAttempt reports the start of a round of connection attempts.
	OnAttempt func()
	// OnSend reports a chunk before an attempt sends its first byte. It must not call the Publisher.
	OnSend func(protocol.ChunkHeader)
	// KeepsLateWrites makes a stopped Publisher with a spool and without an Input take writes until Close, which
	// keeps or exports them. They ignore the buffer's size, so the caller must stop its input at Done.
	KeepsLateWrites bool
}

// AttachHooks takes a *client.PublisherOptions. Package client sets it.
var AttachHooks func(options any, hooks Hooks)

// StopPublisher stops a *client.Publisher with cause, and leaves its buffer to Close. Package client sets it.
var StopPublisher func(publisher any, cause error)
