package topology

// Release is the number of a released version of Baton. Commits between two releases have the number of the later one.
type Release uint8

const (
	// Release3 is the minimum of a cluster that has not finished an upgrade to Release4. Such a cluster takes no session.
	Release3 Release = 3
	// Release4 is the oldest release whose nodes can be in a cluster with this one.
	Release4 Release = 4
	// Release5 enables the stored formats and peer messages that Release4 would mishandle.
	Release5 Release = 5
	// CurrentRelease is the release of this program.
	CurrentRelease = Release5
)

// GetMinRelease returns the release that every node has reached.
func (m *Map) GetMinRelease() Release { return max(m.MinRelease, Release3) }

// IsAdmitted reports whether this program exchanges messages with a node of release r.
func (r Release) IsAdmitted(minRelease Release) bool {
	return r >= max(minRelease, Release4) // U3: below the minimum
}

// WithMinRelease returns a copy of the map, with the same version, whose MinRelease is release.
func (m *Map) WithMinRelease(release Release) *Map {
	next := *m
	next.MinRelease = release
	return &next
}
