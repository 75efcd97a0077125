package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// ownerLifetimeFactor, in audit delays, is how long a node relies on the cluster's marker: a minute by default.
	ownerLifetimeFactor = 6
	// idleOwnerCheckFactor, in audit delays, separates the checks of a node that changes no object.
	idleOwnerCheckFactor = 60
	// maxSampledStreams bounds one search for an object of this cluster. The next search continues it.
	maxSampledStreams = 32
	// maxSampledDescriptors bounds the search for an archived segment of one stream.
	maxSampledDescriptors = 64
)

var errForeignPrefix = errors.New("the archive prefix is not this cluster's, so nothing is uploaded or deleted: configure another prefix")

// OwnerMarkers describes the marker objects under an archive prefix. Each names one cluster.
type OwnerMarkers struct {
	HasOwnMarker bool
	// OwnName is the name of this cluster's marker, and ForeignName that of another cluster's marker or "".
	OwnName, ForeignName string
}

// streamOrigin says which cluster has uploaded the objects of one stream name.
type streamOrigin int

const (
	originForeign streamOrigin = iota
	// originAmbiguous is that of a trimmed object without this cluster's metadata, but with one of its epochs.
	// Without a minimum epoch that is no evidence: all such clusters have the same epochs.
	originAmbiguous
	originOwn
)

// prefixGuard decides whether this cluster owns its archive prefix, and which objects it has uploaded.
//
// A cluster owns the prefix while its marker is the only one. It writes its marker and then lists all, so
// at most one of two concurrent clusters succeeds, without a conditional write. If the store's listings
// are stale, both may succeed until a later check, and isOwnUpload still separates their objects.
type prefixGuard struct {
	*nodeContext
	policy *archivePolicy

	// result is that of the last check, and applies until validUntil.
	result                             error
	checkedAt, validUntil, idleCheckAt time.Duration
	// waiting is not empty during a check.
	waiting []func(error)
	// sampledStream is where the next search for an object of this cluster continues.
	sampledStream string
	// hasForeignStream is set if a stream up to sampledStream has originForeign.
	hasForeignStream bool
}

// startChecks claims the prefix before the first upload, restores a deleted marker, and keeps the gauge current.
// While a node is absent, the checks also show whether the store has failed with it.
func (g *prefixGuard) startChecks() {
	g.env.RunPeriodically(tickInterval, func() {
		now := g.env.Now()
		isDue := now >= g.idleCheckAt || g.policy.coordinator.monitor.hasAbsentNode && now >= g.checkedAt+g.options.AuditDelay
		if isDue && g.policy.getPolicy().HasArchive && len(g.waiting) == 0 {
			g.validUntil = now
			g.checkOwner(func(error) {})
		}
	})
}

// checkOwner passes nil to done if this cluster may upload and delete objects. It may call done at once.
func (g *prefixGuard) checkOwner(done func(error)) {
	if !g.policy.getPolicy().HasArchive { // This node's prefix may be mistyped.
		done(errArchiveNotAgreed)
		return
	}
	if g.env.Now() < g.validUntil {
		done(g.result)
		return
	}
	g.waiting = append(g.waiting, done)
	if len(g.waiting) == 1 {
		g.resolveOwner(false)
	}
}

func (g *prefixGuard) resolveOwner(hasWrittenMarker bool) {
	g.node.Archive.ListOwnerMarkers(func(markers OwnerMarkers, err error) {
		g.policy.setStoreDown(err != nil)
		markers.HasOwnMarker = markers.HasOwnMarker || hasWrittenMarker
		conflict := fmt.Errorf("%w; it has the marker %s of another cluster, expected %s", errForeignPrefix, markers.ForeignName, markers.OwnName)
		switch {
		case err != nil:
			g.finishCheck(err)
		case markers.ForeignName != "" && markers.HasOwnMarker: // If both clusters withdraw, a later check decides.
			g.node.Archive.SetOwnerMarker(false, func(error) { g.finishCheck(conflict) })
		case markers.ForeignName != "": // S7: the prefix has one owner.
			g.finishCheck(conflict)
		case markers.HasOwnMarker:
			g.finishCheck(nil)
		default:
			g.claimPrefix(markers.OwnName, maxSampledStreams)
		}
	})
}

// claimPrefix writes the marker if the prefix has a segment of this cluster, or none of another. Any other prefix
// without a marker belongs to a cluster of an earlier release, or to one whose marker was deleted.
func (g *prefixGuard) claimPrefix(markerName string, remainingCount int) {
	writeMarker := func() {
		g.sampledStream, g.hasForeignStream = "", false
		g.node.Archive.SetOwnerMarker(true, continueWith(g.finishCheck, func() { g.resolveOwner(true) }))
	}
	refuse := func() {
		g.finishCheck(fmt.Errorf("%w; it has objects of another cluster, and lacks the marker %s", errForeignPrefix, markerName))
	}
	g.node.Archive.FindNextStream(g.sampledStream, func(stream string, first record.Descriptor, err error) {
		switch {
		case err != nil:
			g.finishCheck(err)
		case stream == "" && !g.hasForeignStream:
			writeMarker()
		case stream == "":
			g.sampledStream, g.hasForeignStream = "", false
			refuse()
		case remainingCount <= 0 && g.hasForeignStream:
			refuse()
		default:
			g.classifyStream(stream, first, func(origin streamOrigin, err error) {
				switch {
				case err != nil:
					g.finishCheck(err)
				case origin == originOwn:
					writeMarker()
				default:
					g.sampledStream, g.hasForeignStream = stream, g.hasForeignStream || origin == originForeign
					g.claimPrefix(markerName, remainingCount-1)
				}
			})
		}
	})
}

func (g *prefixGuard) finishCheck(err error) {
	now, lifetime, idleDelay := g.env.Now(), g.getShortDelay(), ownerLifetimeFactor*g.options.AuditDelay
	switch {
	case err == nil:
		lifetime, idleDelay = ownerLifetimeFactor*g.options.AuditDelay, idleOwnerCheckFactor*g.options.AuditDelay
		g.env.Metrics.Set(foreignPrefixGauge, 0)
	case errors.Is(err, errForeignPrefix):
		lifetime = g.env.AddJitter(g.options.AuditDelay)
		g.env.Metrics.Set(foreignPrefixGauge, 1)
		g.env.Logger.Error("archiving is stopped", "location", g.options.ArchiveLocation, "error", err)
	}
	callers := g.waiting
	g.checkedAt = now
	g.result, g.validUntil, g.idleCheckAt, g.waiting = err, now+lifetime, now+g.env.AddJitter(idleDelay), nil
	for _, done := range callers {
		done(err)
	}
}

// classifyStream examines first, the stream's first object in the listing, and the object of one of this cluster's descriptors.
func (g *prefixGuard) classifyStream(stream string, first record.Descriptor, done func(streamOrigin, error)) {
	continueUnlessOwn := func(next func()) func(bool, error) {
		return func(isOwn bool, err error) {
			if err != nil || isOwn {
				done(originOwn, err)
				return
			}
			next()
		}
	}
	g.node.Archive.HasOwnClusterID(stream, first, continueUnlessOwn(func() {
		g.readChosenRecord(stream, func(chosen record.Record, err error) {
			if err != nil {
				done(originForeign, err)
				return
			}
			origin := originForeign
			if first.End <= chosen.StartOffset && g.isPossibleSegmentID(first.ID, chosen) && g.node.Lease.GetMinEpoch() > 0 {
				origin = originAmbiguous
			}
			g.hasDescribedObject(stream, first, chosen.StartOffset, continueUnlessOwn(func() { done(origin, nil) }))
		})
	}))
}

// hasDescribedObject looks up the object of the first archived segment at or after from. Without one, it
// looks up that of the first segment, because an upload precedes the version that records it.
func (g *prefixGuard) hasDescribedObject(stream string, first record.Descriptor, from protocol.Offset, done func(bool, error)) {
	g.node.Lease.ListDescriptors(stream, from, maxSampledDescriptors, func(page []record.Descriptor, err error) {
		listed := findSegment(page, first.ID)
		switch {
		case err != nil || len(page) == 0:
			done(false, err)
		case listed != nil && listed.Start == first.Start && listed.End == first.End:
			done(true, nil)
		default:
			index := slices.IndexFunc(page, func(sealed record.Descriptor) bool { return sealed.Archived })
			g.node.Archive.HasObject(stream, page[max(index, 0)], done)
		}
	})
}

// isPossibleSegmentID is false for the ID of an earlier cluster, even one with the same cluster ID, because epochs
// start at the time of the bootstrap. Those of a cluster that release 3 or earlier created start at 1.
func (g *prefixGuard) isPossibleSegmentID(id record.SegmentID, chosen record.Record) bool {
	return id.Epoch >= g.node.Lease.GetMinEpoch() && id.Epoch <= chosen.Revision.Epoch
}

// isOwnUpload needs no descriptor. The epochs of concurrent clusters overlap, so it requires the object's metadata too.
func (g *prefixGuard) isOwnUpload(stream string, object record.Descriptor, chosen record.Record, done func(bool, error)) {
	if !g.isPossibleSegmentID(object.ID, chosen) {
		done(false, nil)
		return
	}
	g.node.Archive.HasOwnClusterID(stream, object, done)
}
