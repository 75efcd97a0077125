package archive_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/node/archive"
	"github.com/covey-live/baton/internal/node/archive/localstore"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestMarkersAndMetadataNameTheirCluster(t *testing.T) {
	testenv.SkipSlowTest(t)
	testenv.RequireProgram(t, localstore.Program)
	server, err := localstore.Start(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Close)
	loop := host.NewLoop()
	openArchive := func(prefix, clusterID string) (*archive.Archive, archive.ObjectStore) {
		settings := server.Settings
		store, err := archive.OpenS3(archive.S3Config{Endpoint: settings.Endpoint, Bucket: settings.Bucket, Prefix: prefix, CredentialsFile: settings.CredentialsFile, ClusterID: clusterID})
		require.NoError(t, err)
		opened := archive.New(store, loop, nil)
		opened.ClusterIDs = []string{clusterID}
		t.Cleanup(opened.Close)
		return opened, store
	}
	requireMarkers := func(opened *archive.Archive, expected repair.OwnerMarkers) {
		t.Helper()
		markers, err := host.Await(t.Context(), loop, opened.ListOwnerMarkers)
		require.NoError(t, err)
		require.Equal(t, expected, markers)
	}
	setMarker := func(opened *archive.Archive, exists bool) {
		_, err := host.Await(t.Context(), loop, func(done func(bool, error)) { opened.SetOwnerMarker(exists, func(err error) { done(true, err) }) })
		require.NoError(t, err)
	}

	// The second prefix contains the first.
	for _, prefix := range []string{"cluster", ""} {
		first, store := openArchive(prefix, "aa")
		second, _ := openArchive(prefix, "bb")
		sealed := record.Descriptor{ID: record.SegmentID{Epoch: 7, Version: 1}, End: 1}
		_, err := store.PutObject(t.Context(), fmt.Sprintf("news/%020d-%020d-7.1.segment", 0, 1), strings.NewReader("x"), 1)
		require.NoError(t, err)
		for _, opened := range []*archive.Archive{first, second} {
			isOwn, err := host.Await(t.Context(), loop, func(done func(bool, error)) { opened.HasOwnClusterID("news", sealed, done) })
			require.NoError(t, err)
			require.Equal(t, opened == first, isOwn)
		}

		requireMarkers(first, repair.OwnerMarkers{OwnName: ".owner-aa"})
		setMarker(first, true)
		requireMarkers(second, repair.OwnerMarkers{OwnName: ".owner-bb", ForeignName: ".owner-aa"})
		setMarker(second, true)
		requireMarkers(first, repair.OwnerMarkers{HasOwnMarker: true, OwnName: ".owner-aa", ForeignName: ".owner-bb"})
		setMarker(second, false)
		requireMarkers(first, repair.OwnerMarkers{HasOwnMarker: true, OwnName: ".owner-aa"})
		require.Equal(t, []string{"news 7.1 [0, 1)"}, listFirstObjects(t, store))
	}
}
