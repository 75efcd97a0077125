//go:build !linux && !darwin && !windows

package dial

import "github.com/covey-live/baton/internal/core/uplink"

func getTCPProgress(uintptr) uplink.TCPProgress { return uplink.TCPProgress{} }
