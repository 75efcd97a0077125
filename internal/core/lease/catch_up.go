package lease

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// startCatchUp runs L5 for one group: learn the highest incarnation, register the next one, merge
// the peers' state, and confirm that no peer restarted meanwhile. A member that has lost nothing since
// it last did so needs only the first step (W3).
func (s *Service) startCatchUp(self *member) {
	if self.isCaughtUp { // It has found that it lacks state.
		self.BaseBoot = 0
		s.saveMember(self)
	}
	self.catchUp.cancel()
	learning := s.startTransfer(self.group, false)
	self.isCaughtUp, self.catchUp = false, learning
	learning.skipsRegisters = true
	learning.needsReport = func(peer *source) bool {
		return peer.lacksReport() || !peer.report.HasHistory || !peer.report.HasHandover
	}
	highest := self.Incarnations[self.selfIndex]
	learning.onReport = func(peer *source, received *report, boot topology.BootID, _ int) {
		peer.setReport(received, boot)
		highest = max(highest, received.Incarnations[self.selfIndex]) // L5: learn the highest incarnation.
		s.checkIncarnation(self, highest)
		if highest > 0 && self.Incarnations[self.selfIndex] == 0 {
			s.revokeBootstrap()
		}
	}
	learning.advance = func() {
		canResume := s.isResumable(self) && // W3: caught up, and verified at every start since.
			highest == self.Incarnations[self.selfIndex] // W3: no boot that the witness missed has caught up.
		if canResume && learning.countSources((*source).hasReport)+1 >= learning.CountMajority() { // W3: a majority, itself included.
			learning.isDone = true
			s.markCaughtUp(self)
			s.acquireHandover(self)
		} else if s.hasEnoughPeers(learning, (*source).hasReport) {
			learning.isDone = true
			s.startRegistration(self, highest+1)
		}
	}
}

// hasEnoughPeers reports whether the sources for which isCounted holds are "its peers" of L5.
func (s *Service) hasEnoughPeers(catchUp *transfer, isCounted func(*source) bool) bool {
	withHistoryCount := catchUp.countSources(func(peer *source) bool {
		return isCounted(peer) && peer.report.HasHistory // L5: not one that started empty.
	})
	return withHistoryCount >= catchUp.CountMajority() || // L5: a majority of the group made of other members.
		s.hasAllPeers(catchUp, isCounted) && s.hasIntactMajority(catchUp, isCounted) // L5: failing that, all other members.
}

// hasAllPeers counts a lost node as an empty reply.
func (s *Service) hasAllPeers(catchUp *transfer, isCounted func(*source) bool) bool {
	repliedCount := catchUp.countSources(func(peer *source) bool { return isCounted(peer) || s.isLost(peer.node) })
	return repliedCount == len(catchUp.sources)
}

func (s *Service) startRegistration(self *member, incarnation uint64) {
	registration := s.startTransfer(self.group, false)
	self.catchUp, self.Incarnations[self.selfIndex] = registration, incarnation
	registration.incarnation, self.BaseBoot = incarnation, 0
	if s.local.IsUnregistered {
		s.local.IsUnregistered = false
		s.saveMap()
	}
	registration.needsReport = func(peer *source) bool {
		return peer.lacksReport() || !peer.report.HasHistory || !peer.isConfirmed
	}
	registration.onReport = s.handleRegistrationReport
	isComplete := func(peer *source) bool {
		return peer.isMerged && // L5: merge the peer's state.
			peer.isConfirmed // L5: ask the same peers again.
	}
	registration.advance = func() {
		if s.hasEnoughPeers(registration, isComplete) {
			s.finishCatchUp(self)
		}
	}
}

func (s *Service) handleRegistrationReport(peer *source, received *report, boot topology.BootID, requestVersion int) {
	if peer.hasReport() && boot != peer.boot { // L5: repeat the registration if a boot ID changed.
		s.env.Metrics.Add(catchUpRepeatsMetric, 1)
		peer.setReport(nil, 0)
	}
	if peer.lacksReport() { // Every request registers the incarnation, so any reply can be the first.
		peer.setReport(received, boot)
		s.restartConfirmation(peer.transfer)
		return
	}
	isConfirmed := peer.isConfirmed || requestVersion == peer.transfer.version
	if received.HasHistory && !peer.report.HasHistory || received.isIntact() != peer.report.isIntact() {
		peer.setReport(received, boot)
	}
	peer.isConfirmed = isConfirmed
}

// restartConfirmation ensures that confirmations are requested after all registrations were
// answered. There is then one instant at which all the confirmed peers hold the registration.
func (s *Service) restartConfirmation(registration *transfer) {
	registration.version++
	canConfirm := s.hasEnoughPeers(registration, (*source).hasReport)
	for _, peer := range registration.sources {
		peer.isConfirmed = false
		if canConfirm && peer.hasReport() {
			peer.nextQueryAt = 0
		}
	}
}

func (s *Service) finishCatchUp(self *member) {
	registration := self.catchUp
	registration.isDone = true
	for _, peer := range registration.sources {
		if peer.isMerged {
			self.Incarnations.merge(peer.report.Incarnations) // L5: merge incarnations.
			self.copyMarker(peer.report)                      // L5: merge the handover marker.
		}
	}
	if self.Incarnations[self.selfIndex] > registration.incarnation {
		s.restartCatchUp(self)
		return
	}
	s.markCaughtUp(self)
	s.acquireHandover(self)
}

func (s *Service) markCaughtUp(self *member) {
	self.isCaughtUp, self.HasHistory, self.BaseBoot, self.catchUp = true, true, s.table.version.BaseBoot, nil
	s.saveMember(self)
	s.recordStoreAge()
}

func (s *Service) restartCatchUp(self *member) {
	s.env.Metrics.Add(catchUpRestartsMetric, 1)
	s.startCatchUp(self)
}

func (s *Service) handleSupersededNotice(_ env.Sender, notice *supersededNotice) {
	self := s.findMember(notice.Group)
	if self != nil && self.isCaughtUp && notice.Incarnation > self.Incarnations[self.selfIndex] { // L5: shown a higher incarnation of itself.
		s.checkIncarnation(self, notice.Incarnation)
		self.Incarnations[self.selfIndex] = notice.Incarnation
		s.restartCatchUp(self)
	}
}
