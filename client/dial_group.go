package client

import "context"

// dialGroup runs dials in the background. results gets nil for one that has failed, and its receiver
// decrements pendingCount.
type dialGroup struct {
	ctx          context.Context
	cancel       context.CancelFunc
	results      chan *link
	pendingCount int
}

func newDialGroup(ctx context.Context) *dialGroup {
	g := &dialGroup{results: make(chan *link)}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

func (g *dialGroup) startDial(dial dialFunc[*link]) {
	g.pendingCount++
	go func() {
		opened, _ := dial(g.ctx)
		g.results <- opened
	}()
}

// stop closes the links that nobody has received.
func (g *dialGroup) stop() {
	g.cancel()
	for ; g.pendingCount > 0; g.pendingCount-- {
		if opened := <-g.results; opened != nil {
			opened.close()
		}
	}
}
