package repair

import (
	"errors"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// ownerLifetimeFactor, in audit delays, is how long a node relies on the cluster's marker: a minute by default.
	ownerLifetimeFactor = 6
	// idleOwnerCheckFactor, in audit delays, separates the checks of a node that changes no object.
	idleOwnerCheckFactor = 60
	// maxSampledStreams bounds one search for an object of this cluster. The next search continues it.
	maxSampledStreams = 32
)

var errForeignPrefix = errors.New("the archive prefix is not this cluster's, so nothing is uploaded or deleted: configure another prefix")

// OwnerMarkers describes the marker objects under an archive prefix. Each names one cluster.
type OwnerMarkers struct {
	HasOwnMarker bool
	// OwnName is the name of this cluster's marker, and ForeignName that of another cluster's marker or "".
	OwnName, ForeignName string
}

// prefixGuard decides whether this cluster owns its archive prefix, and which objects it has uploaded.
//
// A cluster owns the prefix while its marker is the only one. It writes its marker and then lists all, so
// at most one of two concurrent clusters succeeds, without a conditional write.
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
		case hasWrittenMarker:
			g.finishCheck(fmt.Errorf("the archive does not list the marker %s after its upload", markers.OwnName))
		default:
			g.claimPrefix(markers.OwnName, maxSampledStreams)
		}
	})
}

// claimPrefix writes the marker if the prefix has no segment, or one of this cluster. Any other prefix
// without a marker belongs to a cluster of an earlier release, or to one whose marker was deleted.
func (g *prefixGuard) claimPrefix(markerName string, remainingCount int) {
	writeMarker := func() {
		g.sampledStream = ""
		g.node.Archive.SetOwnerMarker(true, continueWith(g.finishCheck, func() { g.resolveOwner(true) }))
	}
	refuse := func() {
		g.finishCheck(fmt.Errorf("%w; it has objects of another cluster, and lacks the marker %s", errForeignPrefix, markerName))
	}
	g.node.Archive.FindNextStream(g.sampledStream, func(stream string, first record.Descriptor, err error) {
		switch {
		case err != nil:
			g.finishCheck(err)
		case stream == "" && g.sampledStream == "":
			writeMarker()
		case stream == "":
			g.sampledStream = ""
			refuse()
		case remainingCount == 0:
			refuse()
		default:
			g.isKnownObject(stream, first, func(isKnown bool, err error) {
				switch {
				case err != nil:
					g.finishCheck(err)
				case isKnown:
					writeMarker()
				default:
					g.sampledStream = stream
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

// isKnownObject reports an object that has a descriptor in this cluster, or that isOwnUpload accepts.
func (g *prefixGuard) isKnownObject(stream string, object record.Descriptor, done func(bool, error)) {
	g.node.Lease.ListDescriptors(stream, object.Start, 1, func(page []record.Descriptor, err error) {
		if sealed := findSegment(page, object.ID); err != nil || sealed != nil && sealed.Start == object.Start && sealed.End == object.End {
			done(err == nil, err)
			return
		}
		g.readChosenRecord(stream, func(chosen record.Record, err error) {
			if err != nil {
				done(false, err)
				return
			}
			g.isOwnUpload(stream, object, chosen, done)
		})
	})
}

// isOwnUpload needs no descriptor. A cluster's epochs start at the time of its bootstrap, which also tells it from
// an earlier one with the same ID. Those of a cluster that release 3 or earlier created start at 1, so only the metadata
// of the object identifies its uploader.
func (g *prefixGuard) isOwnUpload(stream string, object record.Descriptor, chosen record.Record, done func(bool, error)) {
	switch minEpoch := g.node.Lease.GetMinEpoch(); {
	case object.ID.Epoch < minEpoch || object.ID.Epoch > chosen.Revision.Epoch:
		done(false, nil)
	case minEpoch > 0:
		done(true, nil)
	default:
		g.node.Archive.HasOwnClusterID(stream, object, done)
	}
}
