package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/egress"
	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/protocol"
)

const maxArchiveLatency = 100 * time.Millisecond

var errArchiveUnavailable = errors.New("the archive is unavailable")

// archiveClient implements repair.Archive for one boot. The objects are in the oracle.
type archiveClient struct {
	cluster *Cluster
	env     *machine.Env
	chunks  machine.ChunkStore
}

// sendRequest applies a request even if the boot crashes first. During an outage the request
// fails, whether or not it has been applied.
func (a archiveClient) sendRequest(apply func() error, done func(error)) {
	c := a.cluster
	c.AfterFunc(c.DrawDuration(maxArchiveLatency), func() {
		var err error
		if !c.isArchiveUnavailable || c.DrawBool(0.5) {
			err = apply()
		}
		if c.isArchiveUnavailable {
			err = errArchiveUnavailable
		}
		a.env.AfterFunc(c.DrawDuration(maxArchiveLatency), func() { done(err) })
	})
}

func (a archiveClient) Upload(stream string, sealed record.Descriptor, done func(error)) {
	key := record.SegmentKey{Stream: stream, ID: sealed.ID}
	a.chunks.Read(key, sealed.Start, sealed.End, math.MaxInt, func(chunks []protocol.Chunk, err error) {
		if err == nil && chunks[len(chunks)-1].End() < sealed.End {
			err = fmt.Errorf("upload segment %v: %w", key, machine.ErrNotStored)
		}
		if err != nil {
			done(err)
			return
		}
		a.sendRequest(func() error { a.cluster.oracle.SetObject(key, chunks); return nil }, done)
	})
}

func (a archiveClient) Delete(stream string, sealed record.Descriptor, done func(error)) {
	key := record.SegmentKey{Stream: stream, ID: sealed.ID}
	a.sendRequest(func() error { a.cluster.oracle.SetObject(key, nil); return nil }, done)
}

func (a archiveClient) Read(source egress.SegmentRange, _ int, done func([]protocol.Chunk, error)) {
	var chunks []protocol.Chunk
	a.sendRequest(func() error {
		chunks = slices.DeleteFunc(slices.Clone(a.cluster.oracle.GetObject(source.GetKey())), func(chunk protocol.Chunk) bool {
			return chunk.End() <= source.From || chunk.Offset >= source.End
		})
		if len(chunks) == 0 {
			return machine.ErrNotStored
		}
		return nil
	}, func(err error) { done(chunks, err) })
}

func (a archiveClient) ReadHeaders(source egress.SegmentRange, maxCount int, done func([]protocol.ChunkHeader, error)) {
	a.Read(source, math.MaxInt, func(chunks []protocol.Chunk, err error) {
		var headers []protocol.ChunkHeader
		for _, chunk := range chunks[:min(len(chunks), maxCount)] {
			headers = append(headers, chunk.ChunkHeader)
		}
		done(headers, err)
	})
}
