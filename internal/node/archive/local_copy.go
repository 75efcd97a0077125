package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const uploadBatchBytes = 2 << 20

// localCopy reads this node's copy of a segment as an object, from outside an event. It holds one
// page of chunks at a time, because a segment may have millions.
type localCopy struct {
	ctx     context.Context
	archive *Archive
	key     record.SegmentKey
	layout
	// pageOffsets has the offset of each page's first chunk.
	pageOffsets []protocol.Offset
	// unread holds the bytes that Read has not returned, up to the page at pageIndex and the payload at cursor.
	unread    net.Buffers
	pageIndex int
	cursor    protocol.Offset
}

// scanHeaders completes layout and pageOffsets.
func (c *localCopy) scanHeaders() error {
	return c.visitPages(func(page []protocol.ChunkHeader) error {
		c.addPage(page)
		c.pageOffsets = append(c.pageOffsets, page[0].Offset)
		return nil
	})
}

func (c *localCopy) visitPages(visit func([]protocol.ChunkHeader) error) error {
	for from := c.start; from < c.end; {
		page, err := c.readPage(from)
		if err == nil {
			from, err = page[len(page)-1].End(), visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *localCopy) readPage(from protocol.Offset) (page []protocol.ChunkHeader, err error) {
	for ; from < c.end && len(page) < headersPerPage; from = page[len(page)-1].End() {
		maxCount := headersPerPage - len(page)
		headers, err := host.Await(c.ctx, c.archive.loop, func(done func([]protocol.ChunkHeader, error)) {
			c.archive.chunks.ReadHeaders(c.key, from, c.end, maxCount, done)
		})
		if err != nil {
			return nil, err
		}
		page = append(page, headers...)
	}
	reportProgress(c.ctx)
	return page, nil
}

func (c *localCopy) rewind() {
	c.unread, c.pageIndex, c.cursor = net.Buffers{c.encodeDirectory(c.pageOffsets)}, 0, c.start
}

// Seek only rewinds.
func (c *localCopy) Seek(position int64, whence int) (int64, error) {
	if position != 0 || whence != io.SeekStart {
		return 0, fmt.Errorf("seek to position=%d with whence=%d: %w", position, whence, errors.ErrUnsupported)
	}
	c.rewind()
	return 0, nil
}

func (c *localCopy) Read(buffer []byte) (byteCount int, err error) {
	switch {
	case len(c.unread) > 0:
	case c.pageIndex < len(c.pageOffsets):
		err = c.loadPage()
	case c.cursor < c.end:
		err = c.loadPayloads()
	default:
		err = io.EOF
	}
	if err != nil {
		return 0, err
	}
	byteCount, _ = c.unread.Read(buffer) // Its only error is io.EOF, at the end of the batch.
	return byteCount, nil
}

func (c *localCopy) loadPage() error {
	page, err := c.readPage(c.pageOffsets[c.pageIndex])
	if err == nil {
		c.unread, c.pageIndex = net.Buffers{c.encodePage(page)}, c.pageIndex+1
	}
	return err
}

func (c *localCopy) loadPayloads() error {
	end := c.end
	if nextIndex, _ := slices.BinarySearch(c.pageOffsets, c.cursor+1); nextIndex < len(c.pageOffsets) {
		end = c.pageOffsets[nextIndex]
	}
	chunks, err := host.Await(c.ctx, c.archive.loop, func(done func([]protocol.Chunk, error)) {
		c.archive.chunks.Read(c.key, c.cursor, end, uploadBatchBytes, done)
	})
	if err != nil {
		return err
	}
	reportProgress(c.ctx)
	for _, chunk := range chunks {
		err := chunk.Verify()
		if err != nil { // The store verifies only what this reader returns.
			return err
		}
		c.unread, c.cursor = append(c.unread, chunk.Payload), chunk.End()
	}
	return nil
}
