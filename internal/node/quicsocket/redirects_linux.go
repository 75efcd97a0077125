package quicsocket

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// redirectDuration covers the validation of a path with a round trip of a second.
	redirectDuration = 2 * time.Second
	// maxTrackedConnections bounds the memory that forged packets use. Untracked connections only
	// recover a round trip later.
	maxTrackedConnections = 1 << 16
	maxRedirects          = 1 << 12
)

// redirects copies a connection's packets to the address from which it has just sent. quic-go acks at
// the old address until it has validated the new one, which delays the resend of all that was lost by
// a round trip. RFC 9000, section 9.3, allows sending there at once.
//
// The packets that cause a redirect are not authenticated. A redirect thus removes no packet, and
// sends no more bytes than it has received.
type redirects struct {
	// addresses has the last source of each connection ID that was used in this period and in the
	// previous one. These fields belong to the caller of recordPacket.
	addresses [2]map[uint64]netip.AddrPort
	rotatedAt time.Time

	isActive atomic.Bool
	mutex    sync.Mutex
	// byOldAddress is cleared once none was added for redirectDuration.
	byOldAddress map[netip.AddrPort]*redirect
	byNewAddress map[netip.AddrPort]*redirect
	addedAt      time.Time
}

type redirect struct {
	target      netip.AddrPort
	creditBytes int
	expiresAt   time.Time
}

func (r *redirects) recordPacket(now time.Time, connectionID uint64, source netip.AddrPort, byteCount int) {
	if now.Sub(r.rotatedAt) > idleTimeout {
		r.addresses, r.rotatedAt = [2]map[uint64]netip.AddrPort{{}, r.addresses[0]}, now
	}
	previous, isCurrent := r.addresses[0][connectionID]
	if !isCurrent {
		previous = r.addresses[1][connectionID]
	}
	if isCurrent || len(r.addresses[0]) < maxTrackedConnections {
		r.addresses[0][connectionID] = source
	}
	if hasMoved := previous.IsValid() && previous != source; hasMoved || r.isActive.Load() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.updateRedirects(now, previous, source, hasMoved)
		if active := r.byNewAddress[source]; active != nil {
			active.creditBytes += byteCount
		}
	}
}

// updateRedirects requires the mutex.
func (r *redirects) updateRedirects(now time.Time, previous, source netip.AddrPort, hasMoved bool) {
	if now.Sub(r.addedAt) > redirectDuration {
		r.byOldAddress, r.byNewAddress = map[netip.AddrPort]*redirect{}, map[netip.AddrPort]*redirect{}
	}
	if hasMoved && len(r.byOldAddress) < maxRedirects && len(r.byNewAddress) < maxRedirects {
		added := &redirect{target: source, expiresAt: now.Add(redirectDuration)}
		r.byOldAddress[previous], r.byNewAddress[source], r.addedAt = added, added, now
	}
	r.isActive.Store(len(r.byOldAddress) > 0)
}

// takeTarget returns where to send a copy of byteCount bytes for address.
func (r *redirects) takeTarget(address netip.AddrPort, byteCount int) (target netip.AddrPort, isFound bool) {
	if !r.isActive.Load() {
		return target, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := r.byOldAddress[address]
	if found == nil || found.creditBytes < byteCount || time.Now().After(found.expiresAt) {
		return target, false
	}
	found.creditBytes -= byteCount
	return found.target, true
}
