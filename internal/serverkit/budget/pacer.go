package budget

import (
	"context"
	"time"
)

const (
	// timeSlice is how long a Pacer holds a slot before other tasks take their turns.
	timeSlice = 2 * time.Millisecond
	// Tasks are ranked by their recent CPU time, which decreases by the elapsed time divided by usageDecayDivisor.
	// Those that reach maxUsage have equal ranks, so none of them starves.
	maxUsage          = 50 * time.Millisecond
	usageDecayDivisor = 50
)

// Pacer runs one task of any length within a CPU share, in time slices. It is not safe for concurrent use.
type Pacer struct {
	share *Budget
	// release is nil while the task has no slot.
	release              func()
	startTime, pauseTime time.Time
	usage                time.Duration
}

// NewPacer returns a pacer that holds no slot. If share is nil, it only checks the context. The caller must call Pause last.
func NewPacer(share *Budget) *Pacer { return &Pacer{share: share} }

// WaitForTurn precedes each step of the task. It returns the cause of ctx if that has ended.
func (p *Pacer) WaitForTurn(ctx context.Context) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if p.share == nil || (p.release != nil && time.Since(p.startTime) < timeSlice) {
		return nil
	}
	p.Pause()
	p.usage = max(p.usage-time.Since(p.pauseTime)/usageDecayDivisor, 0)
	p.release, err = p.share.AcquireUnits(ctx, 1, float64(min(p.usage, maxUsage)))
	p.startTime = time.Now()
	return err
}

// Pause releases the slot. It must precede every wait for I/O.
func (p *Pacer) Pause() {
	if p.release != nil {
		p.release()
		p.release, p.pauseTime = nil, time.Now()
		p.usage = min(p.usage+p.pauseTime.Sub(p.startTime), 2*maxUsage)
	}
}
