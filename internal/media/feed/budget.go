package feed

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

// minExcessDivisor keeps tenants of similar sizes from evicting each other in turns: at a node's limit, each that holds
// less than another by MaxBytes/minExcessDivisor is admitted, and no other.
const minExcessDivisor = 16

// Budget bounds the memory that the outputs of a node hold for their streams, and their CPU time. Above MaxBytes
// it evicts the largest account of the tenant that holds most, whichever has grown. It is safe for concurrent use.
type Budget struct {
	MaxBytes int64
	// CPUShare may be nil.
	CPUShare  *budget.Budget
	usedBytes atomic.Int64

	mutex sync.Mutex
	// accounts maps each open account to whether it is evicted.
	accounts map[*Account]bool
}

// GetUsedBytes returns the usage of all accounts.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// CheckAdmission refuses a further stream above three quarters of MaxBytes, unless another tenant holds much more than
// tenant. The rest lets the admitted ones grow.
func (b *Budget) CheckAdmission(tenant string) error {
	usedBytes := b.GetUsedBytes()
	if usedBytes <= b.MaxBytes/4*3 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tenantBytes, largestTenant, _ := b.sumTenantBytes()
	if tenantBytes[largestTenant]-tenantBytes[tenant] > b.MaxBytes/minExcessDivisor {
		return nil
	}
	return b.newError(usedBytes)
}

// sumTenantBytes omits the evicted accounts. It requires the mutex.
func (b *Budget) sumTenantBytes() (tenantBytes map[string]int64, largestTenant string, totalBytes int64) {
	tenantBytes = map[string]int64{}
	for account, isEvicted := range b.accounts {
		if usedBytes := account.usedBytes.Load(); !isEvicted {
			totalBytes += usedBytes
			tenantBytes[account.tenant] += usedBytes
			if tenantBytes[account.tenant] > tenantBytes[largestTenant] {
				largestTenant = account.tenant
			}
		}
	}
	return tenantBytes, largestTenant, totalBytes
}

func (b *Budget) newError(usedBytes int64) error {
	return protocol.Errorf(protocol.CodeOverloaded, "the outputs of this node hold %d bytes of frames, and their limit is %d", usedBytes, b.MaxBytes)
}

// evictLargestAccount does nothing if the accounts that are already evicted will release enough.
func (b *Budget) evictLargestAccount() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, largestTenant, totalBytes := b.sumTenantBytes()
	var largest *Account
	for account, isEvicted := range b.accounts {
		if !isEvicted && account.tenant == largestTenant && (largest == nil || account.usedBytes.Load() > largest.usedBytes.Load()) {
			largest = account
		}
	}
	if totalBytes > b.MaxBytes {
		b.accounts[largest] = true
		largest.cancel(b.newError(totalBytes))
	}
}

// Account is the part of a Budget that one goroutine uses. It must be closed.
type Account struct {
	// Pacer must be paused before each wait for I/O.
	*budget.Pacer
	budget    *Budget
	tenant    string
	cancel    context.CancelCauseFunc
	usedBytes atomic.Int64
}

// OpenAccount returns an empty account for the tenant of ctx, and a context that ends with protocol.CodeOverloaded at its eviction.
func (b *Budget) OpenAccount(ctx context.Context) (context.Context, *Account) {
	account := &Account{Pacer: budget.NewPacer(b.CPUShare), budget: b, tenant: budget.GetTenant(ctx)}
	ctx, account.cancel = context.WithCancelCause(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.accounts == nil {
		b.accounts = map[*Account]bool{}
	}
	b.accounts[account] = false
	return ctx, account
}

// ChargeStep precedes each step of the work. It sets the usage to heldBytes, and waits for the CPU share.
// ctx must derive from that of OpenAccount.
func (a *Account) ChargeStep(ctx context.Context, heldBytes int) error {
	growth := int64(heldBytes) - a.usedBytes.Swap(int64(heldBytes))
	if growth != 0 && a.budget.usedBytes.Add(growth) > a.budget.MaxBytes && growth > 0 {
		a.budget.evictLargestAccount()
	}
	return a.WaitForTurn(ctx)
}

// Close releases the usage.
func (a *Account) Close() {
	a.Pause()
	a.cancel(nil)
	a.budget.usedBytes.Add(-a.usedBytes.Swap(0))
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	delete(a.budget.accounts, a)
}
