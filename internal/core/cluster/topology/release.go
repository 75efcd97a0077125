package topology

// Release is the number of a released version of Baton. Commits between two releases have the number of the later one.
type Release uint8

const (
	// Release3 is the oldest release whose nodes can be in a cluster with this one.
	Release3 Release = 3
	// Release4 enables the stored formats and peer messages that Release3 would mishandle.
	Release4 Release = 4
	// CurrentRelease is the release of this program.
	CurrentRelease = Release4
)

// GetMinRelease returns the oldest release that the cluster accepts a node of.
func (m *Map) GetMinRelease() Release { return max(m.MinRelease, Release3) }

// WithMinRelease returns a copy of the map, with the same version, whose MinRelease is release.
func (m *Map) WithMinRelease(release Release) *Map {
	next := *m
	next.MinRelease = release
	return &next
}
