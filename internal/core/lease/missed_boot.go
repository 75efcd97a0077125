package lease

// A witness verifies a disk only against the boots that used that witness. A boot with another one, followed by a
// return to the earlier disk, leaves its evidence on the peers alone. Every verdict about a disk is stored with
// the storeVersion.BaseBoot under which it was reached, so a new base boot voids them all (W5).

// isResumable reports whether self caught up or was admitted on this disk, which the witness has verified at every start since.
func (s *Service) isResumable(self *member) bool {
	return self.BaseBoot == s.table.version.BaseBoot || !self.isCaughtUp && s.isAdmitted(self)
}

// checkIncarnation follows each incarnation of self that a peer reports. A member that has not caught up on this
// disk may have registered a higher one itself, before a crash. That is no proof of a loss, even if it is admitted,
// or has resumed since with incarnation 0.
func (s *Service) checkIncarnation(self *member, reported uint64) {
	switch {
	case reported <= self.Incarnations[self.selfIndex] || !s.hasInheritedBaseBoot() || !s.isResumable(self):
	case self.BaseBoot == s.table.version.BaseBoot && self.Incarnations[self.selfIndex] != 0:
		s.ReportRollback()
	default:
		s.startBaseBoot()
	}
}

func (s *Service) hasInheritedBaseBoot() bool {
	return s.table.version.BaseBoot != s.table.version.Boot
}

// ReportRollback follows the evidence that this disk lacks the writes of an earlier boot. The node then counts
// as after a start that the witness did not verify, and as one that has lost data.
func (s *Service) ReportRollback() {
	s.startBaseBoot()
	s.ReportDataLoss()
}

func (s *Service) startBaseBoot() {
	if !s.hasInheritedBaseBoot() {
		return
	}
	s.env.Logger.Warn("a peer knows of a run of this node that its data directory and its witness lack; catching up from peers")
	s.table.version.BaseBoot = s.table.version.Boot // W5: a contradiction starts a new base boot.
	s.saveMap()
	for _, self := range s.listAllMembers() {
		if self.isCaughtUp { // No missed boot has voted in that group (W3).
			s.markCaughtUp(self)
		}
	}
}

func (s *Service) listAllMembers() (members []*member) {
	for _, shard := range s.shards {
		for _, self := range shard.listMembers() {
			if self != nil {
				members = append(members, self)
			}
		}
	}
	return members
}

// CountBootChecks returns in how many current groups this node still awaits the majority that could show a boot
// which its witness has missed, and in how many it no longer does.
func (s *Service) CountBootChecks() (pendingCount, finishedCount int) {
	for _, shard := range s.shards {
		switch self := shard.current; {
		case self == nil:
		case self.isCaughtUp, !s.hasInheritedBaseBoot(), self.catchUp.incarnation != 0,
			self.catchUp.countSources((*source).hasReport)+1 >= self.CountMajority():
			finishedCount++
		default:
			pendingCount++
		}
	}
	return pendingCount, finishedCount
}
