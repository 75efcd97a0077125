package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const (
	// minUploadBytesPerSecond gives the upload and the verification of a 128 MiB segment 9 minutes.
	minUploadBytesPerSecond = 256 << 10
	uploadBatchBytes        = 2 << 20
)

// Upload implements repair.Archive.
func (a *Archive) Upload(stream string, sealed record.Descriptor, done func(error)) {
	name, key := formatObjectName(stream, sealed), record.SegmentKey{Stream: stream, ID: sealed.ID}
	payloadBytes := int64(sealed.End - sealed.Start)
	timeout := requestTimeout + time.Duration(payloadBytes/minUploadBytesPerSecond)*time.Second
	a.startRequest(a.writeSlots, name, timeout, func(ctx context.Context) error {
		local := &localCopy{ctx: ctx, archive: a, key: key, start: sealed.Start, end: sealed.End}
		headers, err := local.readHeaders()
		if err != nil {
			return err
		}
		index := encodeIndex(headers)
		// The object exists only after an earlier attempt. A versioned bucket would keep both uploads.
		if a.verifyObject(ctx, name, index, headers) == nil {
			return nil
		}
		local.index = index
		local.rewind()
		isVerified, err := a.store.PutObject(ctx, name, local, int64(len(index))+payloadBytes)
		if err != nil || isVerified {
			return err
		}
		return a.verifyObject(ctx, name, index, headers)
	}, done)
}

func (a *Archive) verifyObject(ctx context.Context, name string, index []byte, headers []protocol.ChunkHeader) error {
	body, err := a.store.OpenRange(ctx, name, 0, int64(len(index))+int64(headers[len(headers)-1].End()-headers[0].Offset))
	if err != nil {
		return err
	}
	defer body.Close()
	buffer := make([]byte, len(index))
	_, err = io.ReadFull(body, buffer)
	if err != nil {
		return err
	}
	if !bytes.Equal(buffer, index) {
		return fmt.Errorf("verify the index: %w", env.ErrCorrupt)
	}
	for _, header := range headers {
		buffer = slices.Grow(buffer[:0], int(header.Length))[:header.Length]
		_, err := io.ReadFull(body, buffer)
		if err != nil {
			return err
		}
		if protocol.ComputeCRC(buffer) != header.CRC {
			return fmt.Errorf("verify the chunk at offset %d: %w", header.Offset, env.ErrCorrupt)
		}
	}
	return nil
}

// localCopy reads index and then [start, end) of this node's copy of a segment, from outside an event.
type localCopy struct {
	ctx                context.Context
	archive            *Archive
	key                record.SegmentKey
	index              []byte
	start, cursor, end protocol.Offset
	// unread holds the index and the payloads below cursor that Read has not returned.
	unread net.Buffers
}

func (c *localCopy) readHeaders() (headers []protocol.ChunkHeader, err error) {
	for from := c.start; from < c.end; from = headers[len(headers)-1].End() {
		page, err := host.Await(c.ctx, c.archive.loop, func(done func([]protocol.ChunkHeader, error)) {
			c.archive.chunks.ReadHeaders(c.key, from, c.end, headersPerPage, done)
		})
		if err != nil {
			return nil, err
		}
		headers = append(headers, page...)
	}
	return headers, nil
}

func (c *localCopy) rewind() { c.cursor, c.unread = c.start, net.Buffers{c.index} }

// Seek only rewinds.
func (c *localCopy) Seek(position int64, whence int) (int64, error) {
	if position != 0 || whence != io.SeekStart {
		return 0, fmt.Errorf("seek to position=%d with whence=%d: %w", position, whence, errors.ErrUnsupported)
	}
	c.rewind()
	return 0, nil
}

func (c *localCopy) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.cursor >= c.end {
			return 0, io.EOF
		}
		chunks, err := host.Await(c.ctx, c.archive.loop, func(done func([]protocol.Chunk, error)) {
			c.archive.chunks.Read(c.key, c.cursor, c.end, uploadBatchBytes, done)
		})
		if err != nil {
			return 0, err
		}
		for _, chunk := range chunks {
			err := chunk.Verify()
			if err != nil { // The store verifies only what this reader returns.
				return 0, err
			}
			c.unread, c.cursor = append(c.unread, chunk.Payload), chunk.End()
		}
	}
	byteCount, _ := c.unread.Read(buffer) // Its only error is io.EOF, at the end of the batch.
	return byteCount, nil
}
