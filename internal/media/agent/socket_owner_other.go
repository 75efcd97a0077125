//go:build !linux

package agent

import "github.com/covey-live/baton/internal/media"

// requireOwnUser admits every local encoder, because only Linux lists the owners of sockets in a file.
func requireOwnUser(media.Request) error { return nil }
