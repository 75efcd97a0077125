package lease

// VerifiedCopy is the state of this node's copy of the revocation list. It is stored with the map, so
// that the witness covers it and a boot of an earlier release resets it.
type VerifiedCopy struct {
	// Generation is the highest generation of a group for which the copy counts, or 0.
	Generation uint64 `cbor:"1,keyasint,omitempty"`
	// Version is the least version that the stored copy must have.
	Version uint64 `cbor:"2,keyasint,omitempty"`
}

type storedVerifiedCopy struct {
	VerifiedCopy
	BaseBoot uint64 `cbor:"3,keyasint,omitempty"`
}

// GetVerifiedCopy returns the argument of the last SetVerifiedCopy, or the zero value if the disk may have been rolled back since.
func (s *Service) GetVerifiedCopy() VerifiedCopy {
	if s.local.Copy.BaseBoot != s.table.version.BaseBoot { // R2: verified at every start since.
		return VerifiedCopy{}
	}
	return s.local.Copy.VerifiedCopy
}

// SetVerifiedCopy calls done once verified is synced, or never if the store has failed.
func (s *Service) SetVerifiedCopy(verified VerifiedCopy, done func()) {
	s.local.Copy = storedVerifiedCopy{verified, s.table.version.BaseBoot}
	s.saveMap()
	s.WaitUntilSynced(done)
}
