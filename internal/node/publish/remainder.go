package publish

import (
	"bytes"
	"context"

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

// CheckFencedSession is that of ingest.Service.
func (s *Service) CheckFencedSession(ctx context.Context, stream string, epoch protocol.Epoch, keyGeneration uint64) error {
	_, err := host.Await(ctx, s.loop, func(done func(struct{}, error)) {
		s.engine.Ingest.CheckFencedSession(stream, epoch, keyGeneration, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// ReadChunks returns copies of the committed chunks of stream from the offset from to end, or nil if a read fails.
func (c *Connection) ReadChunks(stream string, from, end protocol.Offset) (all []protocol.Chunk) {
	for from < end {
		chunks, err := host.Await(c.ctx, c.service.loop, func(done func([]protocol.Chunk, error)) {
			c.service.engine.Reads.Read(stream, from, end, func(chunks []protocol.Chunk, err error) {
				var copies []protocol.Chunk
				for _, chunk := range chunks {
					copies = append(copies, protocol.Chunk{ChunkHeader: chunk.ChunkHeader, Payload: bytes.Clone(chunk.Payload)})
				}
				done(copies, err)
			})
		})
		if err != nil || len(chunks) == 0 {
			return nil
		}
		all, from = append(all, chunks...), chunks[len(chunks)-1].End()
	}
	return all
}
