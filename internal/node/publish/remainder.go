package publish

import (
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// GetEpoch returns an epoch at which the session has resumed. It follows a successful WaitForResume.
func (c *Connection) GetEpoch() protocol.Epoch {
	c.service.mutex.Lock()
	defer c.service.mutex.Unlock()
	return c.status.State.Epoch
}

// CreateRemainder is that of ingest.Service. It takes the place of CreateSession, and is admitted during a drain.
func (c *Connection) CreateRemainder(stream string, epoch protocol.Epoch, chunks []protocol.Chunk) (storedCount int, err error) {
	s := c.service
	err = s.checkAdmission(true, true)
	if err != nil {
		return 0, err
	}
	return host.Await(c.ctx, s.loop, func(done func(int, error)) { s.engine.Ingest.CreateRemainder(stream, epoch, chunks, done) })
}
