// Package clienthooks lets the benchmark observe events that are no part of the client package's API.
package clienthooks

import "github.com/covey-live/baton/protocol"

// Hooks are optional, and have the restrictions of the callbacks of client.PublisherOptions.
type Hooks struct {
	// OnAttempt reports the start of a round of connection attempts.
	OnAttempt func()
	// OnSend reports a chunk before an attempt sends its first byte. It must not call the Publisher.
	OnSend func(protocol.ChunkHeader)
}

// AttachHooks takes a *client.PublisherOptions. Package client sets it.
var AttachHooks func(options any, hooks Hooks)
