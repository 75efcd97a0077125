package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// An upload shows no progress while the socket's buffer drains, which is at most maxBufferedBytes
	// on Linux. It may do that at minDrainBytesPerSecond.
	maxBufferedBytes       = 4 << 20
	minDrainBytesPerSecond = 32 << 10
)

// Upload implements repair.Archive. It has no deadline, since the uploads of a backlog share the link to the store.
func (a *Archive) Upload(stream string, sealed record.Descriptor, done func(error)) {
	name, key := formatObjectName(stream, sealed), record.SegmentKey{Stream: stream, ID: sealed.ID}
	drainTime := time.Duration(min(sealed.End-sealed.Start, maxBufferedBytes)/minDrainBytesPerSecond) * time.Second
	ctx, cancel := withIdleTimeout(a.ctx, requestTimeout+drainTime)
	a.runRequest(ctx, cancel, a.writeSlots, name, func(ctx context.Context) error {
		local := &localCopy{ctx: ctx, archive: a, key: key, layout: layout{start: sealed.Start, end: sealed.End, version: untimedVersion}}
		err := local.scanHeaders()
		if err != nil {
			return err
		}
		// The object exists only after an earlier attempt. A versioned bucket would keep both uploads.
		if a.verifyObject(ctx, name, local) == nil {
			return nil
		}
		local.rewind()
		isVerified, err := a.store.PutObject(ctx, name, local, local.countObjectBytes())
		if err != nil || isVerified {
			return err
		}
		return a.verifyObject(ctx, name, local)
	}, done)
}

// verifyObject compares the index with that of local, and each chunk with the checksum in its header.
func (a *Archive) verifyObject(ctx context.Context, name string, local *localCopy) error {
	body, err := a.store.OpenRange(ctx, name, 0, local.countObjectBytes())
	if err != nil {
		return err
	}
	defer body.Close()
	var buffer []byte
	readBytes := func(length int) error {
		buffer = slices.Grow(buffer[:0], length)[:length]
		_, err := io.ReadFull(body, buffer)
		return err
	}
	verifyIndex := func(expected []byte) error {
		err := readBytes(len(expected))
		if err == nil && !bytes.Equal(buffer, expected) {
			return fmt.Errorf("verify the index: %w", env.ErrCorrupt)
		}
		return err
	}
	err = verifyIndex(local.encodeDirectory(local.pageOffsets))
	if err != nil {
		return err
	}
	err = local.visitPages(func(page []protocol.ChunkHeader) error { return verifyIndex(local.encodePage(page)) })
	if err != nil {
		return err
	}
	return local.visitPages(func(page []protocol.ChunkHeader) error {
		for _, header := range page {
			err := readBytes(int(header.Length))
			if err != nil {
				return err
			}
			if protocol.ComputeCRC(buffer) != header.CRC {
				return fmt.Errorf("verify the chunk at offset %d: %w", header.Offset, env.ErrCorrupt)
			}
		}
		return nil
	})
}
