package flow

// retryRatio of the bytes that a node commits may be sent again, as in the retry budgets of gRPC and Finagle.
const retryRatio = 0.1

// retryBudget has no savings, so a shortage does not begin with a burst of retries.
type retryBudget struct{ debtBytes float64 }

// RecordRetry charges the budget for bytes that are sent again.
func (b *retryBudget) RecordRetry(byteCount int) { b.debtBytes += float64(byteCount) }

// CanRetry reports whether commits have paid for all earlier retries.
func (b *retryBudget) CanRetry() bool { return b.debtBytes == 0 }

func (b *retryBudget) recordCommit(byteCount int) {
	b.debtBytes = max(0, b.debtBytes-retryRatio*float64(byteCount))
}
