package feed

import (
	"sync/atomic"

	"github.com/covey-live/baton/protocol"
)

// Budget bounds the memory that the outputs of a node hold for their streams. It is safe for concurrent use.
type Budget struct {
	MaxBytes  int64
	usedBytes atomic.Int64
}

// GetUsedBytes returns the usage of all accounts.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// CheckAdmission refuses a further stream above three quarters of MaxBytes. The rest lets the admitted ones grow.
func (b *Budget) CheckAdmission() error {
	if usedBytes := b.GetUsedBytes(); usedBytes > b.MaxBytes/4*3 {
		return b.newError(usedBytes)
	}
	return nil
}

func (b *Budget) newError(usedBytes int64) error {
	return protocol.Errorf(protocol.CodeOverloaded, "the outputs of this node hold %d bytes of frames, and their limit is %d", usedBytes, b.MaxBytes)
}

// Account is the part of a Budget that one goroutine uses. It must be closed.
type Account struct {
	budget    *Budget
	usedBytes int
}

// OpenAccount returns an account without usage.
func (b *Budget) OpenAccount() *Account { return &Account{budget: b} }

// SetUsage fails if byteCount is a growth beyond the budget.
func (a *Account) SetUsage(byteCount int) error {
	growth := int64(byteCount - a.usedBytes)
	a.usedBytes = byteCount
	totalBytes := a.budget.usedBytes.Add(growth)
	if growth > 0 && totalBytes > a.budget.MaxBytes {
		return a.budget.newError(totalBytes)
	}
	return nil
}

// Close releases the usage.
func (a *Account) Close() { _ = a.SetUsage(0) } // Only a growth fails.
