package node

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/node/storage"
)

const (
	registerCheckInterval = time.Second
	// minCorruptBootDuration spaces the boots of a node whose registers keep turning out corrupt.
	minCorruptBootDuration = 10 * time.Second
)

// registerRecovery says how a boot opens the registers, and is the error with which the previous one asks for that.
type registerRecovery struct{ verifies, restores bool }

func (r registerRecovery) Error() string {
	if r.restores {
		return "the catch-up has not finished, and the quarantined ones are readable again"
	}
	return "the registers are corrupt"
}

// startRegisterMonitor ends the boot once another one would repair the registers.
func (n *node) startRegisterMonitor(store *storage.Store) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	n.addCleanup(func() {
		cancel()
		<-stopped
	})
	go func() {
		defer close(stopped)
		startTime, hasQuarantine := time.Now(), store.HasQuarantinedRegisters()
		for ticks := time.Tick(registerCheckInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			recovery := registerRecovery{verifies: store.HasCorruptRegisters() && time.Since(startTime) >= minCorruptBootDuration}
			if hasQuarantine {
				hasQuarantine, recovery.restores = n.checkQuarantine(ctx, store)
			}
			if recovery != (registerRecovery{}) {
				n.recoveries <- recovery
				return
			}
		}
	}()
}

// checkQuarantine discards the quarantined registers after the catch-up. A restore drops the votes that this node
// has cast since, so it restores them only if there are none, or if the catch-up cannot finish.
func (n *node) checkQuarantine(ctx context.Context, store *storage.Store) (remains, shouldRestore bool) {
	var status lease.Status
	var hasHistory bool
	isSynced := make(chan struct{})
	n.loop.Run(func() {
		status, hasHistory = n.engine.Lease.GetStatus(), n.engine.Lease.HasHistory()
		if status.IsCaughtUp {
			n.engine.Lease.WaitUntilSynced(func() { close(isSynced) })
		}
	})
	if status.LostShardCount > 0 || !status.IsCaughtUp && !hasHistory {
		return true, store.VerifyQuarantinedRegisters() == nil
	}
	if !status.IsCaughtUp {
		return true, false
	}
	select {
	case <-isSynced:
		return store.DiscardQuarantinedRegisters() != nil, false
	case <-ctx.Done():
	case <-time.After(registerCheckInterval):
	}
	return true, false
}
