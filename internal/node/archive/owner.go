package archive

import (
	"context"
	"slices"
	"strings"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
)

const (
	// MarkerPrefix precedes a cluster ID in the name of a marker. That is not the name of a segment, so the sweep of every release skips it.
	MarkerPrefix = ".owner-"
	// markerContent is for operators. Only the name of a marker counts.
	markerContent = "The Baton cluster with the ID in this object's name owns this prefix.\n"
)

// ListOwnerMarkers implements repair.Archive.
func (a *Archive) ListOwnerMarkers(done func(repair.OwnerMarkers, error)) {
	markers := repair.OwnerMarkers{OwnName: MarkerPrefix + a.ClusterIDs[0]}
	a.startRequest(a.writeSlots, MarkerPrefix+"*", requestTimeout, func(ctx context.Context) error {
		return a.store.ListObjects(ctx, MarkerPrefix, func(name string) bool {
			clusterID, hasPrefix := strings.CutPrefix(name, MarkerPrefix)
			if slices.Contains(a.ClusterIDs, clusterID) {
				markers.HasOwnMarker = true
			} else if hasPrefix && !strings.Contains(name, "/") {
				markers.ForeignName = name
			}
			return name < MarkerPrefix || hasPrefix
		})
	}, func(err error) { done(markers, err) })
}

// SetOwnerMarker implements repair.Archive.
func (a *Archive) SetOwnerMarker(exists bool, done func(error)) {
	name := MarkerPrefix + a.ClusterIDs[0]
	a.startRequest(a.writeSlots, name, requestTimeout, func(ctx context.Context) error {
		if !exists {
			return a.store.DeleteObject(ctx, name)
		}
		_, err := a.store.PutObject(ctx, name, strings.NewReader(markerContent), int64(len(markerContent)))
		return err
	}, done)
}

// HasOwnClusterID implements repair.Archive.
func (a *Archive) HasOwnClusterID(stream string, sealed record.Descriptor, done func(bool, error)) {
	name, clusterID := formatObjectName(stream, sealed), ""
	a.startRequest(a.writeSlots, name, requestTimeout, func(ctx context.Context) (err error) {
		clusterID, err = a.store.ReadClusterID(ctx, name)
		return err
	}, func(err error) { done(slices.Contains(a.ClusterIDs, clusterID), err) })
}
