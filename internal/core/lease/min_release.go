package lease

import "github.com/covey-live/baton/internal/core/cluster/topology"

// RaiseMinRelease raises the map's MinRelease on this node, and tells all others. It needs no vote: the value
// only grows, spreads with the map, and applies on top of every version, so a node of an older release that
// drops it from a map cannot lower it. It applies only once it is synced, after which no older release opens this store.
func (s *Service) RaiseMinRelease(release topology.Release) {
	s.mergeMinRelease(release, func() { s.broadcastNotice(s.newMapNotice(false)) })
}

func (s *Service) mergeMinRelease(release topology.Release, onRaised func()) {
	if release <= s.local.MinRelease {
		return
	}
	s.local.MinRelease = release
	s.saveMap()
	s.WaitUntilSynced(func() { // U2: only once it is synced
		s.env.Logger.Info("the cluster's minimum release was raised", "min_release", release)
		s.minRelease = max(s.minRelease, release)
		s.installMap(s.chosenMap, s.declaredLost)
		onRaised()
	})
}

// getStoreFormat returns a format that every release below l.MinRelease refuses.
func (l localState) getStoreFormat() int {
	switch {
	case l.MinRelease >= topology.Release5:
		return release5StoreFormat
	case l.MinRelease == topology.Release4:
		return release4StoreFormat
	default:
		return release3StoreFormat
	}
}
