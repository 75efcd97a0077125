package lease

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// PrecedenceRenewalInterval is how often a proposer repeats a Prepare to keep its precedence (L7).
	PrecedenceRenewalInterval = 200 * time.Millisecond
	// precedenceLifetime allows for one lost renewal. It is also the delay that a dead proposer causes.
	precedenceLifetime = 2*PrecedenceRenewalInterval + 100*time.Millisecond
)

// precedence is a promise that claims without Claim.HasPrecedence cannot preempt before expiresAt. An
// acceptor may decline any Prepare, so no safety rule depends on it, and it is kept only in memory.
type precedence struct {
	epoch     protocol.Epoch
	expiresAt time.Duration
}

// yieldsToPrecedence reports whether current has such a promise, and not yet its record.
func (s *Service) yieldsToPrecedence(request *prepareRequest, current register) bool {
	held, found := s.precedences[request.Register]
	return found && !request.Claim.HasPrecedence && held.epoch == current.Promised && held.epoch > current.Revision.Epoch
}

// renewPrecedence follows each Prepare. next is the resulting state.
func (s *Service) renewPrecedence(request *prepareRequest, next register) {
	if !request.Claim.HasPrecedence || request.Claim.IsTentative || request.Epoch != next.Promised {
		return
	}
	id, renewed := request.Register, precedence{request.Epoch, s.env.Now() + precedenceLifetime}
	s.precedences[id] = renewed
	s.env.AfterElapsed(precedenceLifetime, func() {
		if s.precedences[id] == renewed {
			delete(s.precedences, id)
		}
	})
}
