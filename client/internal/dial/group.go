package dial

import "context"

// Group runs dials in the background. Results gets nil for one that has failed, and its receiver
// decrements PendingCount.
type Group struct {
	ctx          context.Context
	cancel       context.CancelFunc
	Results      chan *Link
	PendingCount int
}

// NewGroup returns a Group whose dials end with ctx or Stop.
func NewGroup(ctx context.Context) *Group {
	g := &Group{Results: make(chan *Link)}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

// StartDial runs dial in the background.
func (g *Group) StartDial(dial func(context.Context) (*Link, error)) {
	g.PendingCount++
	go func() {
		opened, _ := dial(g.ctx)
		g.Results <- opened
	}()
}

// Stop closes the links that nobody has received.
func (g *Group) Stop() {
	g.cancel()
	for ; g.PendingCount > 0; g.PendingCount-- {
		opened := <-g.Results
		if opened != nil {
			opened.Close()
		}
	}
}
