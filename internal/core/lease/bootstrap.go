package lease

import "slices"

// ExcludeUnknownEpochs must precede the choice of a record's epoch. A store that started empty with
// env.Env.CanBootstrap belongs to a new cluster, or replaces a lost one. Only a peer that kept its disk can
// tell, so this raises GetMinEpoch unless the node has caught up once in each of its initial groups.
func (s *Service) ExcludeUnknownEpochs() {
	if s.hasCheckedBootstrap {
		return
	}
	s.hasCheckedBootstrap = true
	s.excludeUnconfirmedEpochs()
}

// excludeEarlierEpochs follows a sign that the cluster is older than this store: a later map, or an unknown
// incarnation of this node. A group that it has already joined as a new one votes nevertheless.
func (s *Service) excludeEarlierEpochs() {
	hasRegistered := func(shard localShard) bool {
		return shard.current != nil && shard.current.Generation == 1 && shard.current.Incarnations[shard.current.selfIndex] > 0
	}
	if slices.ContainsFunc(s.shards, hasRegistered) {
		s.excludeUnconfirmedEpochs()
	}
}

func (s *Service) excludeUnconfirmedEpochs() {
	isUnconfirmed := func(shard localShard) bool {
		return shard.current != nil && shard.current.Generation == 1 && !shard.current.HasHistory
	}
	if s.local.FirstGeneration == 1 && s.local.MinEpoch == 0 && slices.ContainsFunc(s.shards, isUnconfirmed) {
		s.excludeLostEpochs()
		s.saveMap()
	}
}
