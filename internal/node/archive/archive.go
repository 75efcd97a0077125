// Package archive stores sealed segments in an object store, one object each. It does the I/O for
// package repair, which decides what to upload and delete.
//
// Invariants:
//   - The name and the bytes of an object depend only on its segment, so any replica may upload it.
//   - An upload succeeds only if the store has verified its checksums, or else after the whole
//     object was read back and matched the local copy.
//   - A read returns only chunks that pass their checksums.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const (
	// requestTimeout limits a listing or a deletion with its wait for a slot, and a read without it.
	requestTimeout = 10 * time.Second
	// maxConcurrentRequests bounds the connections for reads, and those for writes. Callers bound the waiting requests.
	maxConcurrentRequests = 32
	// closeTimeout lets a responsive store abort a multipart upload. The S3 client would wait a minute for that.
	closeTimeout = 2 * time.Second
	// cachedBlockCount bounds the cache of index blocks at 20 MB.
	cachedBlockCount = 512
)

// errMissingObject is the error of ObjectStore.OpenRange for an object that does not exist.
var errMissingObject = errors.New("object is missing")

// ObjectStore is a bucket. Its methods are safe for concurrent use.
type ObjectStore interface {
	// PutObject creates or replaces an object atomically. isVerified reports that the store is known
	// to have compared every byte with a checksum that this node computed. If content is an io.Seeker,
	// it may be read again from its start.
	PutObject(ctx context.Context, name string, content io.Reader, size int64) (isVerified bool, err error)
	OpenRange(ctx context.Context, name string, position, length int64) (io.ReadCloser, error)
	// HasObject returns false without an error only if the store itself says that the object does not exist, or has less than minBytes.
	HasObject(ctx context.Context, name string, minBytes int64) (bool, error)
	// ReadClusterID returns the cluster ID in the metadata of an object, or "".
	ReadClusterID(ctx context.Context, name string) (string, error)
	// DeleteObject succeeds if the object does not exist.
	DeleteObject(ctx context.Context, name string) error
	// ListObjects passes the names above after to visit, in order, until visit returns false.
	ListObjects(ctx context.Context, after string, visit func(name string) bool) error
}

// Archive implements repair.Archive. Every method but Close runs in an event.
type Archive struct {
	// ClusterIDs has every ID of this node's cluster, the current one first. It is set before the first request.
	ClusterIDs []string

	store  ObjectStore
	loop   *host.Loop
	chunks env.ChunkStore
	blocks *lru.Cache[blockKey, []byte]

	progress                         readProgress
	readSlots, scanSlots, writeSlots *semaphore.Weighted
	ctx                              context.Context
	cancel                           context.CancelFunc
	requests                         sync.WaitGroup
}

// New returns an archive that uploads from chunks, and completes its requests as events of loop.
func New(store ObjectStore, loop *host.Loop, chunks env.ChunkStore) *Archive {
	a := &Archive{store: store, loop: loop, chunks: chunks}
	a.readSlots, a.writeSlots = semaphore.NewWeighted(maxConcurrentRequests), semaphore.NewWeighted(maxConcurrentRequests)
	a.scanSlots = semaphore.NewWeighted(maxConcurrentScans)
	a.blocks, _ = lru.New[blockKey, []byte](cachedBlockCount) // It fails only for a size below 1.
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

// Close cancels all requests, and awaits them for up to closeTimeout. The loop must be stopped first,
// so a request that outlasts Close can reach neither the chunk store nor its caller.
func (a *Archive) Close() {
	a.cancel()
	finished := make(chan struct{})
	go func() {
		a.requests.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(closeTimeout):
	}
}

// HasObject implements repair.Archive. An object that is too short for its segment counts as missing.
func (a *Archive) HasObject(stream string, sealed record.Descriptor, done func(exists bool, err error)) {
	name, exists := formatObjectName(stream, sealed), false
	a.startRequest(a.writeSlots, name, requestTimeout, func(ctx context.Context) (err error) {
		exists, err = a.store.HasObject(ctx, name, preambleBytes+int64(sealed.End-sealed.Start))
		return err
	}, func(err error) { done(exists, err) })
}

// Delete implements repair.Archive.
func (a *Archive) Delete(stream string, sealed record.Descriptor, done func(error)) {
	name := formatObjectName(stream, sealed)
	a.startRequest(a.writeSlots, name, requestTimeout, func(ctx context.Context) error { return a.store.DeleteObject(ctx, name) }, done)
}

// FindNextStream implements repair.Archive. It skips the objects that are not segments.
func (a *Archive) FindNextStream(previous string, done func(stream string, first record.Descriptor, err error)) {
	var after, stream string
	var first record.Descriptor
	if previous != "" {
		after = previous + "/z" // This follows every offset.
	}
	a.startRequest(a.writeSlots, fmt.Sprintf("after %q", after), requestTimeout, func(ctx context.Context) (err error) {
		stream, first, err = FindSegment(ctx, a.store, after)
		return err
	}, func(err error) { done(stream, first, err) })
}

// FindSegment returns the first segment whose object name is above after. Without one, stream is "".
func FindSegment(ctx context.Context, store ObjectStore, after string) (stream string, first record.Descriptor, err error) {
	err = store.ListObjects(ctx, after, func(name string) bool {
		stream, first = parseObjectName(name)
		return stream == ""
	})
	return stream, first, cmp.Or(err, ctx.Err())
}

// parseObjectName reverses formatObjectName. For any other name, stream is "".
func parseObjectName(name string) (stream string, sealed record.Descriptor) {
	stream, file, _ := strings.Cut(name, "/")
	_, err := fmt.Sscanf(file, "%d-%d-%d.%d.segment", &sealed.Start, &sealed.End, &sealed.ID.Epoch, &sealed.ID.Version)
	owningStream, _ := protocol.ParseLogName(stream)
	if err != nil || formatObjectName(stream, sealed) != name || protocol.ValidateStreamName(owningStream) != nil {
		return "", record.Descriptor{}
	}
	return stream, sealed
}

// formatObjectName returns a name that sorts by offset within its stream.
func formatObjectName(stream string, sealed record.Descriptor) string {
	return fmt.Sprintf("%s/%020d-%020d-%s.segment", stream, sealed.Start, sealed.End, sealed.ID)
}

func (a *Archive) startRequest(slots *semaphore.Weighted, name string, timeout time.Duration, request func(context.Context) error, done func(error)) {
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	a.runRequest(ctx, cancel, slots, name, request, done)
}

func (a *Archive) runRequest(ctx context.Context, cancel context.CancelFunc, slots *semaphore.Weighted, name string, request func(context.Context) error, done func(error)) {
	a.requests.Go(func() {
		defer cancel()
		err := slots.Acquire(ctx, 1)
		if err == nil {
			err = request(ctx)
			slots.Release(1)
		}
		if err != nil {
			err = fmt.Errorf("archive object %s: %w", name, cmp.Or(context.Cause(ctx), err))
		}
		a.loop.Run(func() { done(err) })
	})
}
