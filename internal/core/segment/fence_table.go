package segment

import (
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// fencesPerGeneration bounds the table to about 18 MB. It exceeds the 40,000 streams of a cluster, so
// a generation lasts far longer than the heartbeat that announces it.
const fencesPerGeneration = 1 << 16

// fenceTable holds the fences of the current generation and of the one before (S1).
//
// A segment names the generation that its replica had announced when it was placed, which is no later
// than that of any fence for it. So a replica may drop the fences of a generation once it opens no
// more segments that name it, as a restart does for all generations.
type fenceTable struct {
	generation        uint32
	current, previous map[string]streamFence
}

type streamFence struct {
	// fencedThrough is the highest segment that is rejected. It is at least releasedThrough.
	fencedThrough record.SegmentID
	// releasedThrough is the highest segment that a chosen record is known to have closed.
	releasedThrough record.SegmentID
	// attempt is the highest Fence.Attempt of session, which is that of the latest fence that had one.
	session record.SessionID
	attempt uint32
}

func (t *fenceTable) getFence(stream string) streamFence {
	if fence, found := t.current[stream]; found {
		return fence
	}
	return t.previous[stream]
}

func (t *fenceTable) setFence(stream string, fence streamFence) {
	if t.current == nil {
		t.current = map[string]streamFence{}
	}
	// The name may be a substring of a request line with a token. An assignment also replaces the key.
	t.current[strings.Clone(stream)] = fence
}

func (r *Replica) recordFencingAttempt(request *Fence) {
	if stream := request.Key.Stream; request.Attempt > r.GetFencingAttempt(stream, request.Session) {
		fence := r.fences.getFence(stream)
		fence.session, fence.attempt = request.Session, request.Attempt
		r.fences.setFence(stream, fence)
	}
}

// GetFencingAttempt returns the highest attempt of session that is known to have fenced stream, or 0.
func (r *Replica) GetFencingAttempt(stream string, session record.SessionID) uint32 {
	if fence := r.fences.getFence(stream); fence.session == session {
		return fence.attempt
	}
	return 0
}

// GetFenceGeneration returns the generation that new segments must name.
func (r *Replica) GetFenceGeneration() uint32 { return r.fences.generation }

// StartFenceGeneration drops the fences of the previous generation, except for streams that have an
// open segment here. It is safe at any time.
func (r *Replica) StartFenceGeneration() {
	for key := range r.segments.All() {
		r.fences.setFence(key.Stream, r.fences.getFence(key.Stream)) // S1: an open segment keeps its fence
	}
	r.fences = fenceTable{generation: r.fences.generation + 1, previous: r.fences.current}
}

// knowsFence reports whether the segment names this boot, and no fence for it can have been dropped.
// scope is a result of record.Replica.GetFenceScope.
func (r *Replica) knowsFence(key record.SegmentKey, scope topology.BootID) bool {
	named, current := uint64(scope-r.env.Boot), uint64(r.fences.generation)
	if named > current { // S1: a restart fences everything
		return false
	}
	if named+1 >= current { // S1: a dropped generation fences everything
		return true
	}
	_, isOpen := r.segments.Get(key)
	return isOpen
}
