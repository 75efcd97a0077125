package ingestserver

import (
	"time"

	"github.com/covey-live/baton/internal/node/publish"
	"github.com/covey-live/baton/protocol"
)

// maxReceiptWriteDuration is how long a Join waits for a socket that has just become full.
const maxReceiptWriteDuration = protocol.OwnerHeartbeatInterval

// sendStatus reports to every socket, because any of them may be the only one that works. A commit
// goes at once only to the socket that was last used.
func (a *attempt) sendStatus(status publish.Status) {
	if only := a.setStatus(status); only != nil {
		only.reportStatuses()
	}
	if status.IsClosed { // The sockets are closed when this call returns.
		a.reporters.Wait()
	}
}

// setStatus gives each socket a goroutine, so that a full one delays no other. It returns an only connection
// instead, whose reportStatuses the caller must run. That spares most streams a wake-up.
func (a *attempt) setStatus(status publish.Status) (only *attemptConnection) {
	a.statusMutex.Lock()
	defer a.statusMutex.Unlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.status = status
	a.assembler.SkipTo(status.ResumeOffset)
	if status.IsClosed {
		a.assembler.Close()
	}
	a.startAppending()
	for _, c := range a.connections {
		c.isStatusDue, c.isReceiptDue = true, c.isReceiptDue || c == a.latest || a.latest == nil
		if c.isReporting {
			continue
		}
		c.isReporting = true
		if len(a.connections) == 1 {
			return c
		}
		a.reporters.Go(c.reportStatuses)
	}
	return nil
}

// sendReceipts writes a Receipt to every socket. It waits for none that is in another write, and for at most maxReceiptWriteDuration.
func (a *attempt) sendReceipts() {
	a.mutex.Lock()
	written, writeCount := make(chan struct{}, len(a.connections)), 0
	for _, c := range a.connections {
		c.isReceiptDue = true
		if c.isReporting || a.status.IsClosed {
			continue
		}
		c.isReporting, writeCount = true, writeCount+1
		a.reporters.Go(func() {
			c.reportStatuses()
			written <- struct{}{}
		})
	}
	a.mutex.Unlock()
	for deadline := time.Now().Add(maxReceiptWriteDuration); writeCount > 0; writeCount-- {
		select {
		case <-written:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// reportStatuses skips the statuses that a later one has replaced during a write.
func (c *attemptConnection) reportStatuses() {
	a := c.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for c.isStatusDue || c.isReceiptDue {
		status, isStatusDue, isReceiptDue := a.status, c.isStatusDue, c.isReceiptDue
		c.isStatusDue, c.isReceiptDue = false, false
		a.mutex.Unlock()
		if isStatusDue {
			c.sender.sendStatus(status, isReceiptDue)
		} else { // A Join can precede the first status.
			c.sender.sendReceipt()
		}
		a.mutex.Lock()
	}
	c.isReporting = false
}
