package publish

const (
	// A reservation covers reservedTicks of its rate, both as one burst and as unacked bytes.
	reservedTicks = 7
	// initialCreditBytes covers the early data of a 6 Mbps stream that resumes within 350 ms.
	initialCreditBytes = 256 << 10
	// The rate is 1.25 times a mean over rateTicks, which spans a keyframe interval.
	rateTicks = 20
)

// reservation is a token bucket for what an established session may write whatever the load: a
// little more than its own bitrate. Only a backlog exceeds it, and needs the shared window.
type reservation struct {
	creditBytes int
	// tickBytes counts the bytes written since the last tick.
	tickBytes, meanTickBytes int
}

func (r *reservation) getBytesPerTick() int { return max(minShareBytes, r.meanTickBytes*5/4) }

func (r *reservation) hasRoom(unackedBytes int) bool {
	return r.creditBytes > 0 && unackedBytes < reservedTicks*r.getBytesPerTick()
}

func (r *reservation) recordWrite(byteCount int, isShared bool) {
	r.tickBytes += byteCount
	if !isShared {
		r.creditBytes -= byteCount
	}
}

// recordTick learns the bitrate only without contention, and limits how fast a backlog raises it.
func (r *reservation) recordTick(isContended bool) {
	rate := r.getBytesPerTick()
	if !isContended {
		r.meanTickBytes += (min(r.tickBytes, 3*rate) - r.meanTickBytes) / rateTicks
	}
	r.tickBytes, r.creditBytes = 0, min(r.creditBytes+rate, reservedTicks*rate)
}
