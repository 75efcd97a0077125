package flow

import "github.com/covey-live/baton/internal/core/env"

// queueReport comes from a node of release 3 during an upgrade. It is ignored, and so not logged as undecodable.
type queueReport struct{}

func (*queueReport) Route() env.Route { return env.Route{Kind: 15, Lane: env.LaneControl} }
