// Package fakearchive is an in-memory archive for simulated nodes.
package fakearchive

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/protocol"
)

const latency = 20 * time.Millisecond

var errUnavailable = errors.New("object store is unavailable")

// Store is the bucket that the nodes of one simulation share. The zero value is empty.
type Store struct {
	Objects env.OrderedMap[record.SegmentKey, []protocol.Chunk]
	// OwnUploads has the objects whose metadata names the simulated cluster.
	OwnUploads env.OrderedMap[record.SegmentKey, bool]
	Markers    repair.OwnerMarkers
	// HasStaleListing omits the simulated cluster's marker from listings.
	HasStaleListing bool
	// RemovedKey names an object that requests do not find until its next upload. It stays in Objects for an oracle.
	RemovedKey record.SegmentKey
	// IsUnavailable makes every request fail.
	IsUnavailable bool
	// UploadDuration is the time between reading a segment and storing its object.
	UploadDuration time.Duration
	// UploadCount is the number of uploads that have read their segment.
	UploadCount int
	// LookupCount is the number of answers of HasObject.
	LookupCount int
}

func (s *Store) findObject(key record.SegmentKey) (chunks []protocol.Chunk, found bool) {
	if key == s.RemovedKey {
		return nil, false
	}
	return s.Objects.Get(key)
}

// NewArchive returns the archive of one boot of a node.
func (s *Store) NewArchive(env *env.Env, chunks env.ChunkStore) repair.Archive {
	return &archive{s, env, chunks}
}

type archive struct {
	*Store
	env    *env.Env
	chunks env.ChunkStore
}

func (a *archive) startRequest(request func() error, done func(error)) {
	a.startDelayedRequest(0, request, done)
}

func (a *archive) startDelayedRequest(delay time.Duration, request func() error, done func(error)) {
	a.env.AfterFunc(delay+a.env.AddJitter(latency), func() {
		err := errUnavailable
		if !a.IsUnavailable {
			err = request()
		}
		a.env.AfterFunc(latency, func() { done(err) })
	})
}

func (a *archive) Upload(stream string, sealed record.Descriptor, done func(error)) {
	key := record.SegmentKey{Stream: stream, ID: sealed.ID}
	a.chunks.Read(key, sealed.Start, sealed.End, int(sealed.End-sealed.Start), func(chunks []protocol.Chunk, err error) {
		a.UploadCount++
		a.startDelayedRequest(a.UploadDuration, func() error {
			if err != nil || chunks[len(chunks)-1].End() < sealed.End {
				return errors.Join(env.ErrNotStored, err)
			}
			a.Objects.Set(key, chunks)
			a.OwnUploads.Set(key, true)
			if key == a.RemovedKey {
				a.RemovedKey = record.SegmentKey{}
			}
			return nil
		}, done)
	})
}

func (a *archive) HasObject(stream string, sealed record.Descriptor, done func(bool, error)) {
	exists := false
	a.startRequest(func() error {
		a.LookupCount++
		_, exists = a.findObject(record.SegmentKey{Stream: stream, ID: sealed.ID})
		return nil
	}, func(err error) { done(exists, err) })
}

func (a *archive) Delete(stream string, sealed record.Descriptor, done func(error)) {
	a.startRequest(func() error {
		a.Objects.Delete(record.SegmentKey{Stream: stream, ID: sealed.ID})
		return nil
	}, done)
}

func (a *archive) Read(source read.SegmentRange, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	var chunks []protocol.Chunk
	a.startRequest(func() error {
		object, _ := a.findObject(source.GetKey())
		for _, chunk := range object {
			if chunk.End() > source.From && chunk.Offset < source.End && maxBytes > 0 {
				chunks, maxBytes = append(chunks, chunk), maxBytes-len(chunk.Payload)
			}
		}
		if len(chunks) == 0 {
			return env.ErrNotStored
		}
		return nil
	}, func(err error) { done(chunks, err) })
	return func() {}
}

func (a *archive) ReadHeaders(source read.SegmentRange, maxCount int, done func([]protocol.ChunkHeader, error)) {
	a.Read(source, int(source.End-source.From), func(chunks []protocol.Chunk, err error) {
		var headers []protocol.ChunkHeader
		for _, chunk := range chunks[:min(len(chunks), maxCount)] {
			headers = append(headers, chunk.ChunkHeader)
		}
		done(headers, err)
	})
}

func (a *archive) FindNextStream(previous string, done func(string, record.Descriptor, error)) {
	var stream string
	var first record.Descriptor
	a.startRequest(func() error {
		for key, chunks := range a.Objects.All() {
			if key.Stream > previous && (stream == "" || key.Stream < stream || key.Stream == stream && chunks[0].Offset < first.Start) {
				stream, first = key.Stream, record.Descriptor{ID: key.ID, Start: chunks[0].Offset, End: chunks[len(chunks)-1].End()}
			}
		}
		return nil
	}, func(err error) { done(stream, first, err) })
}

func (a *archive) ListOwnerMarkers(done func(repair.OwnerMarkers, error)) {
	var markers repair.OwnerMarkers
	a.startRequest(func() error {
		markers = a.Markers
		markers.HasOwnMarker = markers.HasOwnMarker && !a.HasStaleListing
		return nil
	}, func(err error) { done(markers, err) })
}

func (a *archive) SetOwnerMarker(exists bool, done func(error)) {
	a.startRequest(func() error {
		a.Markers.HasOwnMarker = exists
		return nil
	}, done)
}

func (a *archive) HasOwnClusterID(stream string, sealed record.Descriptor, done func(bool, error)) {
	isOwn := false
	a.startRequest(func() error {
		isOwn, _ = a.OwnUploads.Get(record.SegmentKey{Stream: stream, ID: sealed.ID})
		return nil
	}, func(err error) { done(isOwn, err) })
}
