package flow

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

func (l *Link) getProtocolDelay() time.Duration {
	switch getDelay := l.controller.options.GetProtocolDelay; {
	case getDelay == nil:
		return 0
	case l.isBulkLane:
		return getDelay(l.node, env.LaneBulk)
	default:
		return getDelay(l.node, env.LaneMedia)
	}
}
