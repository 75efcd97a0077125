package archive

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

type blockKey struct {
	objectName string
	byteRange
}

// Read implements read.Archive.
func (a *Archive) Read(source read.SegmentRange, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	name := formatObjectName(source.Stream, source.Segment)
	var chunks []protocol.Chunk
	return a.startRead(name, false, func(ctx context.Context) (err error) {
		chunks, err = a.readChunks(ctx, name, source, maxBytes)
		return err
	}, func(err error) { done(chunks, err) })
}

// ReadHeaders implements read.Archive.
func (a *Archive) ReadHeaders(source read.SegmentRange, maxCount int, done func([]protocol.ChunkHeader, error)) {
	name := formatObjectName(source.Stream, source.Segment)
	var headers []protocol.ChunkHeader
	a.startRead(name, maxCount > 1, func(ctx context.Context) (err error) {
		_, headers, err = a.readHeaders(ctx, name, source)
		return err
	}, func(err error) { done(headers[:min(len(headers), maxCount)], err) })
}

func (a *Archive) readChunks(ctx context.Context, name string, source read.SegmentRange, maxBytes int) (chunks []protocol.Chunk, err error) {
	stored, headers, err := a.readHeaders(ctx, name, source)
	if err != nil {
		return nil, err
	}
	from := headers[0].Offset
	headers = slices.DeleteFunc(headers, func(header protocol.ChunkHeader) bool { return header.Offset-from >= protocol.Offset(max(maxBytes, 1)) })
	payload, err := a.readRange(ctx, name, stored.locatePayload(from, headers[len(headers)-1].End()))
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		chunk := protocol.Chunk{ChunkHeader: header, Payload: slices.Clip(payload[header.Offset-from : header.End()-from])}
		if chunk.Verify() != nil {
			break
		}
		chunks = append(chunks, chunk)
	}
	if len(chunks) == 0 {
		return nil, fmt.Errorf("chunk at offset %d: %w", from, env.ErrCorrupt)
	}
	return chunks, nil
}

func (a *Archive) readHeaders(ctx context.Context, name string, source read.SegmentRange) (layout, []protocol.ChunkHeader, error) {
	readBlock := func(block byteRange) ([]byte, error) { return a.readBlock(ctx, blockKey{name, block}) }
	return lookUpHeaders(readBlock, layout{start: source.Segment.Start, end: source.Segment.End}, source.From, source.End)
}

func (a *Archive) readBlock(ctx context.Context, key blockKey) ([]byte, error) {
	if content, found := a.blocks.Get(key); found {
		return content, nil
	}
	block, err := a.readRange(ctx, key.objectName, key.byteRange)
	if err != nil {
		return nil, err
	}
	content, err := verifyBlock(block)
	if err == nil {
		a.blocks.Add(key, content)
	}
	return content, err
}

func (a *Archive) readRange(ctx context.Context, name string, part byteRange) ([]byte, error) {
	body, err := a.store.OpenRange(ctx, name, part.position, part.length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, part.length)
	_, err = io.ReadFull(io.TeeReader(body, &a.progress), data)
	return data, err
}
