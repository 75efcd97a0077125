package connlimit

import (
	"net"
	"net/netip"
	"sync"
)

// sourceRanks orders queued handshakes round-robin by source, and by arrival within one. A source
// that fills the queue therefore delays each handshake of another by one of its own.
type sourceRanks struct {
	mutex sync.Mutex
	// admittedRank is the highest rank that has left the queue by admission.
	admittedRank float64
	// sources has only those with a queued handshake.
	sources map[netip.Prefix]*queuedSource
}

type queuedSource struct {
	handshakeCount int
	lastRank       float64
}

// getSource returns an IPv4 address, or the 64-bit prefix that one IPv6 host controls.
func getSource(remote net.Addr) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(remote.String()) // Other kinds of address share the zero prefix.
	address := parsed.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}

// addHandshake returns the rank of a handshake, and a function to call once when it leaves the queue.
func (r *sourceRanks) addHandshake(source netip.Prefix) (rank float64, remove func(isAdmitted bool)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queued := r.sources[source]
	if queued == nil {
		queued = &queuedSource{}
		r.sources[source] = queued
	}
	rank = max(r.admittedRank, queued.lastRank) + 1
	queued.handshakeCount, queued.lastRank = queued.handshakeCount+1, rank
	return rank, func(isAdmitted bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if isAdmitted {
			r.admittedRank = max(r.admittedRank, rank)
		}
		queued.handshakeCount--
		if queued.handshakeCount == 0 {
			delete(r.sources, source)
		}
	}
}
